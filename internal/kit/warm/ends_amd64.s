#include "textflag.h"

// func fetchEnds(value unsafe.Pointer, size uintptr)
TEXT ·fetchEnds(SB), NOSPLIT, $0-16
	MOVQ       value+0(FP), AX
	MOVQ       size+8(FP), BX
	PREFETCHT0 (AX)
	PREFETCHT0 -1(AX)(BX*1)
	RET
