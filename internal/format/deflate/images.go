package deflate

import (
	"bytes"
	"encoding/binary"
)

const (
	qcowMagic = "QFI\xfb"
	// clusterSize is qcow2's usual one. A stream follows the last, or begins a cluster.
	clusterBits = 16
	clusterSize = 1 << clusterBits
	// qcowHead is enough of such an image to hold its first table of clusters.
	qcowHead = 8 * clusterSize
)

// HeadSize returns how much of a file that begins with start Sniff needs, if that may be more than its first chunk.
func HeadSize(start []byte) int {
	if bytes.HasPrefix(start, []byte(qcowMagic)) {
		return qcowHead
	}
	return 0
}

// isCompressedQcow reports whether the first table of clusters of a qcow2 image names one that zlib has compressed.
func isCompressedQcow(head []byte) bool {
	const atVersion, atClusterBits, atFirstLevel, atFeatures = 4, 20, 40, 72
	const otherMethod, compressed, offsetBits = 1 << 3, 1 << 62, 0x00ff_ffff_ffff_fe00
	if len(head) < clusterSize || !bytes.HasPrefix(head, []byte(qcowMagic)) || binary.BigEndian.Uint32(head[atClusterBits:]) != clusterBits ||
		binary.BigEndian.Uint32(head[atVersion:]) > 2 && binary.BigEndian.Uint64(head[atFeatures:])&otherMethod != 0 {
		return false
	}
	// first returns the first entry of a table that has any of those bits.
	first := func(table, bits uint64) uint64 {
		if table == 0 || table > uint64(len(head)) {
			return 0
		}
		for b := head[table:min(uint64(len(head)), table+clusterSize)]; len(b) >= 8; b = b[8:] {
			if entry := binary.BigEndian.Uint64(b); entry&bits != 0 {
				return entry
			}
		}
		return 0
	}
	return first(first(binary.BigEndian.Uint64(head[atFirstLevel:]), offsetBits)&offsetBits, compressed) != 0
}

// isCompressedVMDK reports whether a file is a sparse extent whose grains are zlib streams, as in an OVA.
func isCompressedVMDK(head []byte) bool {
	const atFlags, compressed = 8, 1 << 16
	return len(head) >= atFlags+4 && string(head[:4]) == "KDMV" && binary.LittleEndian.Uint32(head[atFlags:])&compressed != 0
}

// nextCluster is nextStream for qcow2, whose streams have no header. One may begin at once, unless that has been tried.
func (p *Piece) nextCluster(from, until int) (header, stream int, ok bool) {
	if from > p.at>>3 {
		header = -(p.from.Frame + from) & (clusterSize - 1)
	}
	return header, header, header < until
}
