//go:build !amd64 || purego

package lanes

func vectorMethods() []*method { return nil }

const noAssembly = "lanes: no method hashes in lanes on this platform"

func startSHA512(*[8][width]uint64)                         { panic(noAssembly) }
func blockSHA512(*[8][width]uint64, *[width]*[128]byte)     { panic(noAssembly) }
func blockSHA512AVX2(*[8][width]uint64, *[width]*[128]byte) { panic(noAssembly) }
func sumSHA256(_, _ *byte, _ *frame, _, _, _, _ int)        { panic(noAssembly) }
