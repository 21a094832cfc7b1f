package store

// Room returns the error that a write of a whole pack would meet now, if any.
func (s *Store) Room() error {
	_, _, err := s.Stripes.Place(s.Roster.View(), PackSize, false, nil)
	return err
}
