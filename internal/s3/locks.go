package s3

import (
	"time"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

const (
	modeHeader  = "x-amz-object-lock-mode"
	untilHeader = "x-amz-object-lock-retain-until-date"
	holdHeader  = "x-amz-object-lock-legal-hold"

	holdOn, holdOff = "ON", "OFF"
)

// wireRetention is a retention as headers and XML spell it.
type wireRetention struct {
	Mode            bucket.Mode
	RetainUntilDate string
}

func formatRetention(r bucket.Retention) wireRetention {
	return wireRetention{r.Mode, r.Until.UTC().Format(time.RFC3339Nano)}
}

func (w wireRetention) parse() (r bucket.Retention, ok bool) {
	if w == (wireRetention{}) {
		return r, true
	}
	until, err := time.Parse(time.RFC3339, w.RetainUntilDate)
	return bucket.Retention{Mode: w.Mode, Until: until.UTC()}, err == nil && w.Mode.Valid() && bucket.IsDate(until)
}

// lockHeaders returns the lock that a new object asks for.
func (r *request) lockHeaders() (bucket.Lock, error) {
	retention, ok := wireRetention{bucket.Mode(r.header.Get(modeHeader)), r.header.Get(untilHeader)}.parse()
	if !ok {
		return bucket.Lock{}, s3err.InvalidArgument.Withf("A retention needs both a mode, GOVERNANCE or COMPLIANCE, and a date as in RFC 3339.")
	}
	hold := r.header.Get(holdHeader)
	if r.has(holdHeader) && hold != holdOn && hold != holdOff {
		return bucket.Lock{}, s3err.InvalidArgument.Withf("A legal hold is ON or OFF.")
	}
	return bucket.Lock{Retention: retention, LegalHold: hold == holdOn}, nil
}

func (r *request) setLock(lock bucket.Lock) {
	if lock.Mode != "" {
		r.set(modeHeader, string(lock.Mode))
		r.set(untilHeader, formatRetention(lock.Retention).RetainUntilDate)
	}
	if lock.LegalHold {
		r.set(holdHeader, holdOn)
	}
}

type xmlLockConfiguration struct {
	ObjectLockEnabled string
	Rule              *xmlLockRule
}

type xmlLockRule struct {
	DefaultRetention struct {
		Mode        bucket.Mode
		Days, Years *int
	}
}

func getObjectLockConfiguration(r *request) error {
	info, err := r.info()
	if err != nil {
		return err
	}
	if !info.Locking {
		return s3err.ObjectLockConfigurationNotFound
	}
	answer := xmlLockConfiguration{ObjectLockEnabled: "Enabled"}
	if d := info.Default; d.Mode != "" {
		answer.Rule = &xmlLockRule{}
		rule := &answer.Rule.DefaultRetention
		if rule.Mode = d.Mode; d.Days > 0 {
			rule.Days = &d.Days
		} else {
			rule.Years = &d.Years
		}
	}
	return r.sendXML("ObjectLockConfiguration", answer)
}

func putObjectLockConfiguration(r *request) error {
	var document xmlLockConfiguration
	if err := r.readXML(smallSchema("ObjectLockConfiguration", "ObjectLockEnabled Rule Rule/DefaultRetention DefaultRetention/Mode DefaultRetention/Days DefaultRetention/Years"), &document); err != nil {
		return err
	}
	if document.ObjectLockEnabled != "Enabled" {
		return s3err.MalformedXML
	}
	var change bucket.EnableLocking
	if document.Rule != nil {
		switch rule := document.Rule.DefaultRetention; {
		case !rule.Mode.Valid() || (rule.Days == nil) == (rule.Years == nil):
			return s3err.MalformedXML
		case rule.Days != nil:
			change.Default = bucket.DefaultRetention{Mode: rule.Mode, Days: *rule.Days}
		default:
			change.Default = bucket.DefaultRetention{Mode: rule.Mode, Years: *rule.Years}
		}
	}
	_, err := r.apply(change)
	return err
}

// storedLock returns the lock of the version that the request names.
func (r *request) storedLock() (bucket.Lock, error) {
	v, err := read(r, func(s bucket.State) (bucket.Version, error) { return bucket.LookupLockable(s, r.key, r.versionID) })
	return v.Lock, err
}

func getObjectRetention(r *request) error {
	lock, err := r.storedLock()
	if err != nil {
		return err
	}
	if lock.Mode == "" {
		return s3err.NoSuchObjectLockConfiguration
	}
	return r.sendXML("Retention", formatRetention(lock.Retention))
}

func putObjectRetention(r *request) error {
	var document wireRetention
	if err := r.readXML(smallSchema("Retention", "Mode RetainUntilDate"), &document); err != nil {
		return err
	}
	retention, ok := document.parse()
	if !ok {
		return s3err.MalformedXML
	}
	_, err := r.apply(bucket.SetRetention{Key: r.key, VersionID: r.versionID, Retention: retention, Bypass: r.headerIs(governanceHeader, "true")})
	return err
}

type xmlLegalHold struct{ Status string }

func getObjectLegalHold(r *request) error {
	lock, err := r.storedLock()
	if err != nil {
		return err
	}
	answer := xmlLegalHold{holdOff}
	if lock.LegalHold {
		answer.Status = holdOn
	}
	return r.sendXML("LegalHold", answer)
}

func putObjectLegalHold(r *request) error {
	var document xmlLegalHold
	if err := r.readXML(smallSchema("LegalHold", "Status"), &document); err != nil {
		return err
	}
	if document.Status != holdOn && document.Status != holdOff {
		return s3err.MalformedXML
	}
	_, err := r.apply(bucket.SetLegalHold{Key: r.key, VersionID: r.versionID, On: document.Status == holdOn})
	return err
}
