package s3test

import (
	"cmp"
	"context"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/google/btree"

	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// Memory is a bucket.Store for tests. It keeps everything in memory, and never expires an upload.
type Memory struct {
	now func() time.Time

	mu      sync.RWMutex
	buckets map[bucket.ID]*memoryBucket
	writes  int
}

// NewMemory returns an empty store that reads the given clock.
func NewMemory(now func() time.Time) *Memory {
	return &Memory{now: now, buckets: map[bucket.ID]*memoryBucket{}}
}

type memoryBucket struct {
	info     bucket.Info
	versions table[bucket.Version]
	uploads  table[bucket.Upload]
	parts    map[string]table[bucket.Part] // by upload
}

// Buckets implements bucket.Store.
func (m *Memory) Buckets(_ context.Context, owner string) ([]bucket.Info, error) {
	m.mu.RLock()
	defer m.mu.RUnlock()
	return m.owned(owner), nil
}

func (m *Memory) owned(owner string) (owned []bucket.Info) {
	for id, b := range m.buckets {
		if id.Owner == owner {
			owned = append(owned, b.info)
		}
	}
	slices.SortFunc(owned, func(a, b bucket.Info) int { return strings.Compare(a.Name, b.Name) })
	return owned
}

// Create implements bucket.Store.
func (m *Memory) Create(_ context.Context, id bucket.ID, settings bucket.Settings) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.add(id, bucket.Info{Settings: settings}, newTable[bucket.Version]())
}

// OpenReadOnly shows the present state of a bucket as a new, read-only one.
func (m *Memory) OpenReadOnly(_ context.Context, id bucket.ID, as string) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	b := m.buckets[id]
	if b == nil {
		return s3err.NoSuchBucket
	}
	return m.add(bucket.ID{Owner: id.Owner, Name: as}, bucket.Info{Settings: b.info.Settings, ReadOnly: true}, table[bucket.Version]{b.versions.Clone()})
}

func (m *Memory) add(id bucket.ID, info bucket.Info, versions table[bucket.Version]) error {
	if err := bucket.CheckCreate(m.owned(id.Owner), id.Name); err != nil {
		return err
	}
	info.Name, info.Created, info.LongestLock = id.Name, m.now(), bucket.DefaultLongestLock
	m.buckets[id] = &memoryBucket{info, versions, newTable[bucket.Upload](), map[string]table[bucket.Part]{}}
	return nil
}

// Read implements bucket.Store.
func (m *Memory) Read(_ context.Context, id bucket.ID, read func(bucket.View) error) error {
	m.mu.RLock()
	defer m.mu.RUnlock()
	v, err := m.view(id)
	if err != nil {
		return err
	}
	return read(v)
}

// Stage implements bucket.Store.
func (m *Memory) Stage(_ context.Context, _ bucket.ID, _ bucket.Place, _ int64, data io.Reader) (bucket.Content, error) {
	all, err := io.ReadAll(data)
	return content(all), err
}

// Apply implements bucket.Store.
func (m *Memory) Apply(_ context.Context, id bucket.ID, changes ...bucket.Change) ([]bucket.Result, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	results := make([]bucket.Result, len(changes))
	for i, change := range changes {
		m.writes++
		v, err := m.view(id)
		if err != nil {
			return nil, err
		}
		if results[i].Edit, results[i].Err = bucket.Decide(v, change); results[i].Err == nil {
			m.edit(id, results[i].Edit)
		}
	}
	return results, nil
}

func (m *Memory) edit(id bucket.ID, e bucket.Edit) {
	b := m.buckets[id]
	var data content
	if whole, ok := e.Data.Content.(content); ok {
		data = whole[e.Data.Offset:][:e.Data.Size]
	}
	for _, p := range e.Join {
		stored, _ := b.parts[p.UploadID].Get(row[bucket.Part]{number: p.Number})
		data = append(data, stored.data...)
	}
	if e.Settings != nil {
		b.info.Settings = *e.Settings
	}
	if e.RemoveBucket {
		delete(m.buckets, id)
	}
	if v := e.Remove; v != nil {
		b.versions.Delete(versionRow(*v, nil))
	}
	if v := e.Add; v != nil {
		b.versions.ReplaceOrInsert(versionRow(*v, data))
	}
	if v := e.Relock; v != nil {
		b.versions.ReplaceOrInsert(versionRow(*v, b.data(*v)))
	}
	if u := e.Begin; u != nil {
		b.uploads.ReplaceOrInsert(row[bucket.Upload]{key: u.Key, id: u.ID, record: *u})
		b.parts[u.ID] = newTable[bucket.Part]()
	}
	if p := e.AddPart; p != nil {
		b.parts[p.UploadID].ReplaceOrInsert(row[bucket.Part]{number: p.Number, record: *p, data: data})
	}
	if u := e.End; u != nil {
		b.uploads.Delete(row[bucket.Upload]{key: u.Key, id: u.ID})
		delete(b.parts, u.ID)
	}
}

func (b *memoryBucket) data(v bucket.Version) content {
	stored, _ := b.versions.Get(versionRow(v, nil))
	return stored.data
}

type view struct {
	*memoryBucket
	stamp bucket.Stamp
}

func (m *Memory) view(id bucket.ID) (view, error) {
	b, now := m.buckets[id], m.now()
	if b == nil {
		return view{}, s3err.NoSuchBucket
	}
	return view{b, bucket.Stamp{Time: now, Write: strconv.Itoa(m.writes)}}, nil
}

func (v view) Info() bucket.Info   { return v.info }
func (v view) Stamp() bucket.Stamp { return v.stamp }

func (v view) Open(version bucket.Version) (bucket.Content, error) { return v.data(version), nil }

func (v view) Versions(key, id string) iter.Seq2[bucket.Version, error] {
	return v.versions.from(key, id, 0)
}

func (v view) Upload(key, id string) *bucket.Upload {
	for u, err := range v.Uploads(key, id) {
		if err == nil && u.Key == key && u.ID == id {
			return &u
		}
	}
	return nil
}

func (v view) Uploads(key, id string) iter.Seq2[bucket.Upload, error] {
	return v.uploads.from(key, id, 0)
}

func (v view) Parts(uploadID string, number int) iter.Seq2[bucket.Part, error] {
	return v.parts[uploadID].from("", "", number)
}

type content []byte

func (c content) Release() {}

func (c content) WriteRange(_ context.Context, w io.Writer, offset, size int64) error {
	_, err := w.Write(c[offset:][:size])
	return err
}

// row is a record with its place in a table, and its bytes.
type row[T any] struct {
	key, id string
	number  int
	record  T
	data    content
}

func versionRow(v bucket.Version, data content) row[bucket.Version] {
	return row[bucket.Version]{key: v.Key, id: v.ID, record: v, data: data}
}

type table[T any] struct{ *btree.BTreeG[row[T]] }

func newTable[T any]() table[T] {
	return table[T]{btree.NewG(8, func(a, b row[T]) bool {
		return cmp.Or(strings.Compare(a.key, b.key), strings.Compare(a.id, b.id), cmp.Compare(a.number, b.number)) < 0
	})}
}

func (t table[T]) from(key, id string, number int) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		t.AscendGreaterOrEqual(row[T]{key: key, id: id, number: number}, func(r row[T]) bool { return yield(r.record, nil) })
	}
}
