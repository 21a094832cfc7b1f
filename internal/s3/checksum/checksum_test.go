package checksum

import (
	"testing"

	"pgregory.net/rapid"
)

func TestJoinedCRCIsThatOfTheWhole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a := rapid.SampledFrom([]Algorithm{CRC32, CRC32C, CRC64NVME}).Draw(t, "algorithm")
		whole := a.New()
		var parts []Part
		for _, data := range rapid.SliceOf(rapid.SliceOf(rapid.Byte())).Draw(t, "parts") {
			h := a.New()
			h.Write(data)
			whole.Write(data)
			parts = append(parts, Part{string(h.Sum(nil)), int64(len(data))})
		}
		if got := a.Join(FullObject, parts); got.Digest != string(whole.Sum(nil)) {
			t.Fatalf("got %x, want %x", got.Digest, whole.Sum(nil))
		}
	})
}

func FuzzParse(f *testing.F) {
	f.Add("y/Q5Jg==")
	f.Add("y/Q5Jg==-12")
	f.Fuzz(func(t *testing.T, text string) {
		sum, err := CRC32.Parse(text)
		if err != nil {
			return
		}
		if again, err := CRC32.Parse(sum.String()); err != nil || again != sum || len(sum.Digest) != 4 {
			t.Errorf("%q gives %v, and then %v, %v", text, sum, again, err)
		}
	})
}
