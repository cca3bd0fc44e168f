package console

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"html/template"
	"io"
	"net/http"
	"net/url"
	"path"
	"sync"

	"github.com/kestrel-transit/kestrel/internal/node/pages"
	"github.com/kestrel-transit/kestrel/internal/office"
	"github.com/kestrel-transit/kestrel/internal/office/control"
	"github.com/kestrel-transit/kestrel/internal/office/desk"
	"github.com/kestrel-transit/kestrel/protocol"
)

// checkoutPath is where the pretend provider has its page.
const checkoutPath = "/checkout"

var checkoutPage = template.Must(template.New("").Parse(`<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta name="color-scheme" content="light dark">
<title>Pretend Bank</title>
<link rel="icon" href="icon.svg">
<link rel="stylesheet" href="style.css">
<link rel="stylesheet" href="wallet.css">
<main>
<form class="narrow welcome stack" method="post" action="?{{.Query}}">
<h1>Pretend Bank</h1>
{{if .Fault}}<p class="notice bad" role="alert">{{.Fault}}</p>{{end}}
{{if .Amount}}<div class="card">
<div><p class="muted">Add to your wallet</p><p class="figure">${{.Amount}}</p></div>
<p class="payee"><b>Test card</b><span class="muted">ending in 0000</span></p>
<input type="hidden" name="key" value="{{.Key}}">
<button class="primary large">Pay ${{.Amount}}</button>
</div>{{end}}
<a class="button large" href="{{.Back}}">Cancel</a>
<p class="small muted">This page stands in for a real card payment. No real money moves.</p>
</form>
</main>
</html>
`))

// provider pretends to take a card, and then makes the call that a real one would, with a token of its own.
type provider struct {
	console *Console

	mu    sync.Mutex
	token string
}

// checkout is what a wallet asks of the page.
type checkout struct {
	Query  template.URL
	Amount protocol.Amount
	Key    string // drawn when the page is shown, so that a form which is sent twice pays once
	Back   string
	Fault  string

	address protocol.Key
}

func readCheckout(r *http.Request) (checkout, error) {
	query := r.URL.Query()
	asked := checkout{Query: template.URL(query.Encode()), Key: r.PostFormValue("key"), Back: "/"}
	if back, err := url.Parse(query.Get("back")); err == nil { // whatever it names, it leads to this site
		asked.Back = (&url.URL{Path: path.Clean("/" + back.Path)}).String()
	}
	address, err := protocol.ParseKey(query.Get("address"))
	if err == nil {
		asked.address = address
		asked.Amount, err = protocol.ParseAmount(query.Get("amount"))
	}
	return asked, err // as it is: the page shows it
}

func (p *provider) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	pages.Harden(w.Header())
	w.Header().Set("Cache-Control", "no-store")
	r.Body = http.MaxBytesReader(w, r.Body, maxRequestSize)
	asked, err := readCheckout(r)
	if r.Method != http.MethodPost {
		asked.Key = rand.Text()
	} else if err == nil {
		err = p.take(r.Context(), desk.TopUpRequest{Key: asked.Key, Address: asked.address, Amount: asked.Amount})
		if err == nil {
			http.Redirect(w, r, asked.Back, http.StatusSeeOther)
			return
		}
	}
	if err != nil {
		asked.Fault = err.Error()
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_ = checkoutPage.Execute(w, asked) // the caller may have gone
}

// take tells the office, and then pays the agency from the faucet, as a provider would in time.
func (p *provider) take(ctx context.Context, request desk.TopUpRequest) error {
	service := p.console.Agency.office
	token, err := p.enrol(ctx)
	if err != nil {
		return err
	}
	body, _ := json.Marshal(request) // it is plain data
	caller := office.Client{Agency: service.Agency(), Token: token}
	if err := caller.Call(ctx, http.MethodPost, desk.TopUpsPath, bytes.NewReader(body), func(io.Reader) error { return nil }); err != nil {
		return err // as it is: the page shows it
	}
	fees := p.console.local.Params().Fees
	payout := p.console.faucet.sign(protocol.KindTransfer, service.Agency().Key, request.Amount+fees.Flat+fees.Opening, service.Height())
	p.console.base.Post(ctx, payout) // if it fails, the office says that its account has too little
	return nil
}

func (p *provider) enrol(ctx context.Context) (token string, err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.token == "" {
		command := control.Command{Action: control.AddStaff, Target: "Pretend Bank", Role: control.Provider}
		outcome, err := p.console.Agency.office.Control.Obey(ctx, command, "kestrel up")
		if err != nil {
			return "", fmt.Errorf("giving the provider a token: %w", err)
		}
		p.token = outcome.Token
	}
	return p.token, nil
}
