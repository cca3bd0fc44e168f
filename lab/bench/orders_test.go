package bench_test

import "testing"

func TestADeclinedRowStaysRefused(t *testing.T) {
	t.Parallel()
	const try = `9\d{18},[01]?$`
	script{rows: []string{
		`0,admit,0,1,2,1000001       refused:insufficient_funds,failed:insufficient_funds,0,,\d+,\d+,,sequencer,,,` + try,
		`0,deposit,0,4,900,5         accepted,applied,5,.*,` + try,
		`0,force-pay,0,8,2,10        accepted,applied,10,.*,` + try,
		`0,pay,0,777,4,1             refused:unknown_account,absent,,,,,,,,,` + try,
		`3000000,pay,1,3,1,100       confirmed,applied,100,.*,` + try,
		`6000000,resend,2,0,0,0      refused:declined,absent,,,,,,,,,,$`,
		`6000000,readmit,3,0,0,0     refused:declined,absent,,,,,,,,,,$`,
		`6000000,resend,2,4,0,0      confirmed,absent`,
	}}.play(t)
}
