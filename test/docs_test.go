package test

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-transit/kestrel/internal/deploy"
	"github.com/kestrel-transit/kestrel/internal/devnet"
	"github.com/kestrel-transit/kestrel/lab/devnettest"
	"github.com/kestrel-transit/kestrel/protocol"
)

// codeBlock is a fenced block of a Markdown file.
type codeBlock struct{ language, text string }

func codeBlocks(t *testing.T, path string) (blocks []codeBlock) {
	for _, match := range regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)^```$").FindAllStringSubmatch(readFile(t, path), -1) {
		blocks = append(blocks, codeBlock{match[1], match[2]})
	}
	return blocks
}

// paste runs a script as if it were pasted into a terminal beside `kestrel up`, and returns its output.
func (s shell) paste(dir, script string) string {
	s.Helper()
	bin := s.TempDir()
	file := s.net.File()
	s.must(os.Symlink(devnettest.Binary(s), filepath.Join(bin, "kestrel")))
	var addresses []string
	for i, address := range slices.Concat(file.BaseAPIs(), file.Gateways, file.Followers) {
		addresses = append(addresses, fmt.Sprint("127.0.0.1:", 7400+i), address)
	}
	command := exec.CommandContext(s.ctx, "bash", "-e", "-o", "pipefail", "-c", strings.NewReplacer(addresses...).Replace(script))
	command.Dir = dir
	command.Stderr = s.Output()
	command.Env = s.with("PATH=" + bin + ":" + os.Getenv("PATH")).with("KESTREL_PASSPHRASE=typed").env
	output, err := command.Output()
	if err != nil {
		s.Fatalf("%v, from:\n%s\nwhich printed:\n%s", err, script, output)
	}
	return string(output)
}

// pasteAll runs each sh block of a document. A text block lists lines that the block
// before it must print, in that order, with … for anything.
func (s shell) pasteAll(dir, path string) {
	s.Helper()
	var output string
	ran := 0
	for _, block := range codeBlocks(s.T, path) {
		switch block.language {
		case "sh":
			output = s.paste(dir, block.text)
			ran++
		case "text":
			lines := strings.NewReplacer("…", ".*", "\n", `$(?s:.*?)^`).Replace(regexp.QuoteMeta(strings.TrimSpace(block.text)))
			// Protocol Buffers puts spaces into its JSON in some builds and not in others, on purpose.
			if !regexp.MustCompile("(?m)^" + lines + "$").MatchString(strings.ReplaceAll(output, `, "`, `,"`)) {
				s.Errorf("%s promises:\n%s\nand got:\n%s", path, block.text, output)
			}
		}
	}
	s.check(ran > 0, "no examples in "+path)
}

func TestTheQuickStartWorks(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	var script string
	for _, block := range codeBlocks(t, "../README.md") {
		if block.language == "sh" && strings.Contains(block.text, "kestrel pay") {
			script += strings.Join(regexp.MustCompile(`(?m)^kestrel .*\n`).FindAllString(block.text, -1), "")
		}
	}
	s.paste(t.TempDir(), script)
	s.wantConfirmed(s.bob, startRollup+2_75)
}

func TestTheCommandsExamplesWork(t *testing.T) {
	newWorld(t, devnet.Config{}).shell().pasteAll(t.TempDir(), "../docs/cli.md")
}

func TestTheGateGuidesExamplesWork(t *testing.T) {
	s := newWorld(t, devnet.Config{}).shell()
	s.pasteAll("..", "../docs/gates.md")
	s.wantConfirmed(s.metro, startRollup+3*2_75)
	for _, block := range codeBlocks(t, "../docs/gates.md") {
		if block.language == "go" && !strings.Contains(readFile(t, "../examples/gate/main.go"), block.text) {
			t.Errorf("the example no longer has:\n%s", block.text)
		}
	}
}

// The guide's table is held to the code's classes, and to what a real gateway answers.
func TestTheGateGuideExplainsEveryCode(t *testing.T) {
	w := newWorld(t, devnet.Config{})
	guide := readFile(t, "../docs/gates.md")
	row := func(code protocol.Code) []string {
		return regexp.MustCompile("(?m)^\\| `" + string(code) + "` \\| (.+?) \\| (\\d+) \\| \\w").FindStringSubmatch(guide)
	}
	_, never, _ := strings.Cut(guide, "A gate never meets")
	never, _, _ = strings.Cut(never, "\n\n")
	codes := regexp.MustCompile(`Code = "(\w+)"`).FindAllStringSubmatch(readFile(t, "../protocol/errors.go"), -1)
	classes := map[protocol.Class]string{protocol.Refused: "refused", protocol.TryAgain: "try again", protocol.Unknown: "unknown"}
	for _, match := range codes {
		code := protocol.Code(match[1])
		if found := row(code); found == nil && !strings.Contains(never, "`"+match[1]+"`") {
			t.Errorf("the guide does not mention %s", code)
		} else if found != nil && found[1] != classes[code.Class()] {
			t.Errorf("the guide calls %s %s", code, found[1])
		}
	}

	pay := func(tweak func(*protocol.Request)) []byte {
		return w.sign(protocol.KindPay, w.alice, w.metro, 1, tweak).bytes
	}
	provoke := func(code protocol.Code, request []byte) {
		t.Helper()
		var status int
		if found := row(code); found != nil {
			_, _ = fmt.Sscan(found[2], &status)
		}
		body := fmt.Sprintf(`{"request": %q, "protocol": 5}`, base64.StdEncoding.EncodeToString(request))
		w.curl(w.net.File().Gateways[0], "/kestrel.v1.GatewayService/Pay", body, status, `"`+string(code))
	}
	good := w.sign(protocol.KindPay, w.alice, w.metro, 2)
	w.tap(good)
	w.untilTapsExpire(0)
	forged := pay(func(*protocol.Request) {})
	forged[len(forged)-10] ^= 1
	for code, request := range map[protocol.Code][]byte{
		protocol.Malformed: good.bytes[1:], protocol.TooLarge: append(slices.Clone(good.bytes), 0),
		protocol.WrongChain: good.Encode(protocol.Hash{1}), protocol.BadSignature: forged,
		protocol.UnknownAccount:    w.sign(protocol.KindPay, unlisted(0), w.metro, 1).bytes,
		protocol.InsufficientFunds: pay(func(r *protocol.Request) { r.Amount = 2 * startRollup }),
		protocol.Expired:           pay(func(r *protocol.Request) { r.Expiry = 0 }),
		protocol.NonceUsed:         pay(func(r *protocol.Request) { r.Nonce = good.Nonce }),
		protocol.WrongKind:         pay(func(r *protocol.Request) { r.Kind = protocol.KindDeposit }),
		protocol.ZeroAmount:        pay(func(r *protocol.Request) { r.Amount = 0 }),
		protocol.Overflow:          pay(func(r *protocol.Request) { r.Amount = protocol.MaxAmount + 1 }),
		protocol.BadKey: pay(func(r *protocol.Request) {
			r.Kind = protocol.KindBurn
			r.To = protocol.Key{1}
		}),
		protocol.UnknownPayee: pay(func(r *protocol.Request) { r.To = unlisted(0).Key() }),
	} {
		provoke(code, request)
	}
	w.curl(w.net.File().Gateways[0], "/kestrel.v1.GatewayService/Pay", `{"request": "`+strings.Repeat("A", 1<<10)+`"}`, http.StatusBadRequest, `"too_large`)
	w.do("kill", deploy.Sequencer)
	w.untilSays("gateway:0", "no sequencer")
	provoke(protocol.Unavailable, good.bytes)
}

func TestEveryAlertHasATestAndAnEntryInTheRunbook(t *testing.T) {
	rules := readFile(t, "../deploy/prometheus/alerts.yml")
	runbook := readFile(t, "../docs/runbook.md")
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1)
	if entries := strings.Count(runbook, "\n### Kestrel"); entries != len(alerts) {
		t.Errorf("there are %d alerts and %d entries", len(alerts), entries)
	}
	for _, alert := range alerts {
		name := alert[1]
		if !strings.Contains(runbook, "\n### "+name+"\n") || !strings.Contains(rules, "runbook.md#"+strings.ToLower(name)+"\n") {
			t.Errorf("%s leads to no entry in the runbook", name)
		}
		if !strings.Contains(readFile(t, "../deploy/prometheus/alerts_test.yml"), `"`+name+`"`) {
			t.Errorf("%s is never made to fire", name)
		}
	}
}
