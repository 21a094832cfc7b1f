package chunk

import "context"

// Only returns a Source that lacks each name that allow refuses, and never asks src about it.
func Only(src Source, allow func(context.Context, Name) (bool, error)) Source {
	return only{src, allow}
}

type only struct {
	src   Source
	allow func(context.Context, Name) (bool, error)
}

func (o only) Get(ctx context.Context, names []Name) ([][]byte, error) {
	var allowed []Name
	var places []int
	for i, name := range names {
		if ok, err := o.allow(ctx, name); err != nil {
			return nil, err
		} else if ok {
			allowed, places = append(allowed, name), append(places, i)
		}
	}
	got, err := o.src.Get(ctx, allowed)
	if err != nil {
		return nil, err
	}
	found := make([][]byte, len(names))
	for i, place := range places {
		found[place] = got[i]
	}
	return found, nil
}
