package deploy

// AddedNodes reads the cluster file again, and returns the nodes of a role that have
// been appended to it since f was loaded, as Tunnelled gives them. This is how a
// running node finds a machine that replaces another. It takes nothing else from
// the new file, least of all its authorities, and nothing from one that it cannot read.
func (f *File) AddedNodes(role string) []string {
	if newer, err := Load(f.path); err == nil && newer.Chain == f.Chain {
		f.newest.Store(&newer.Layout)
	}
	newest := f.newest.Load()
	if newest == nil {
		return nil
	}
	listed := newest.APIs(role)
	return f.Tunnelled(listed[min(len(listed), len(f.APIs(role))):])
}
