//go:build linux

package e2e

import (
	"bytes"
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/cdproto/browser"
	"github.com/chromedp/chromedp"
)

// tab is a page of a real browser. If MESHVAULT_SCREENSHOTS names a folder, it
// gets a picture of each step.
type tab struct {
	*world
	browser   context.Context
	downloads string
	step      int
}

func findBrowser(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Skip("no browser: install chromium to test the console in one")
	return ""
}

func (w *world) openTab(program string) *tab {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(program), chromedp.WindowSize(1280, 800),
		chromedp.DisableGPU, chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.*"),
		chromedp.IgnoreCertErrors) // TestConsoleAccess verifies the certificates.
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	b := &tab{world: w, downloads: w.t.TempDir()}
	ctx, stop := chromedp.NewExecAllocator(w.ctx, options...)
	w.t.Cleanup(stop)
	b.browser, stop = chromedp.NewContext(ctx)
	w.t.Cleanup(stop)
	_, err := chromedp.Call(b.browser, browser.SetDownloadBehavior, browser.SetDownloadBehaviorParams{Behavior: "allow", DownloadPath: b.downloads})
	w.check(err)
	return b
}

// visit does something that loads a page, and demands the given texts on it.
func (b *tab) visit(action chromedp.Action[chromedp.Void], texts ...string) {
	b.t.Helper()
	_, err := chromedp.RunResponse(b.browser, action)
	b.check(err)
	b.step++
	for _, width := range []int64{390, 1280} {
		b.check(chromedp.Do(b.browser, chromedp.EmulateViewport(width, 800)))
		if dir := os.Getenv("MESHVAULT_SCREENSHOTS"); dir != "" {
			picture, err := chromedp.Run(b.browser, chromedp.FullScreenshot(100))
			b.check(err)
			b.check(os.WriteFile(filepath.Join(dir, fmt.Sprintf("%02d-%d.png", b.step, width)), picture, 0o600))
		}
		const beyond = `[...document.querySelectorAll("td, header > *, h1")].filter(e => e.getBoundingClientRect().right > innerWidth).map(e => e.innerText).join()`
		if hidden, err := chromedp.Run(b.browser, chromedp.Evaluate[string](beyond)); err != nil || hidden != "" {
			b.t.Errorf("step %d has %q off a screen of %d px (%v)", b.step, hidden, width, err)
		}
	}
	text, err := chromedp.Run(b.browser, chromedp.Evaluate[string]("document.body.innerText"))
	b.check(err)
	b.contains(text, texts...)
	sound, err := chromedp.Run(b.browser, chromedp.Evaluate[bool](
		`!document.querySelector("script, main img") && getComputedStyle(document.querySelector("main")).display == "grid"`))
	if err != nil || !sound {
		b.t.Fatalf("the page has markup from a name, or lacks its style (%v):\n%s", err, text)
	}
}

func clickLink(text string) chromedp.Action[chromedp.Void] {
	return chromedp.Click(fmt.Sprintf("//main//a[contains(., '%s')]", text))
}

func TestConsoleInABrowser(t *testing.T) {
	program := findBrowser(t)
	w := start(t, 2, 3)
	here, there := w.Sites[0], w.Sites[1]
	const markup, odd = `<img src=x onerror=alert(1)> & more`, "100% #1?\u202e\xff.txt"
	content := bytes.Repeat([]byte("<script>alert(1)</script>\n"), 100_000)
	w.check(os.MkdirAll(filepath.Join(w.source, markup), 0o700))
	w.check(os.WriteFile(filepath.Join(w.source, markup, odd), content, 0o600))
	w.grant("host", "add", "new")

	// The host backs up at each site while the other is down.
	w.backup(here, "--wait-for", "all", "--tag", markup)
	kill(there.Nodes...)
	id := w.backup(here)
	kill(here.Nodes...)
	w.heal(there)
	w.backup(there)
	w.heal(here)
	w.awaitAll(here, there)

	b := w.openTab(program)
	b.visit(chromedp.Navigate(at(here.Nodes[0], "/")), "meshvault console")
	b.visit(chromedp.Navigate(w.link(w.Profile)), "It works once")
	b.visit(chromedp.Click("#login"), "2 of 2 hosts need a look", "never seen", there.Name+" → "+here.Name, here.Nodes[2].Name, "no forecast yet")
	b.visit(chromedp.Navigate("data:text/html," + url.PathEscape(`<main style="display:grid"><a href="`+at(here.Nodes[0], "/")+`">an alert</a></main>`)))
	b.visit(clickLink("an alert"), "hosts need a look")
	b.visit(clickLink("Never seen"), "1 dataset", "Enrolled or expected, but has no snapshot")
	b.visit(chromedp.SendKeys("input[name=q]", markup+"\r"), markup, "No host matches")
	b.visit(chromedp.SendKeys("input[name=q]", "WEB\r"), "siblings")
	b.visit(clickLink("web"), "has 2 siblings", markup)
	b.visit(clickLink(id[:8]), "Made at "+here.Name)
	for range strings.Count(w.source, "/") - 1 {
		b.visit(chromedp.Click("a.folder"))
	}
	b.visit(chromedp.Click("a.folder"), markup+"/")
	b.visit(chromedp.Click("a.folder"), `100% #1?\u202e\xff.txt`)
	w.check(chromedp.Do(b.browser, chromedp.Click("a.file")))
	w.eventually("the download", func() bool {
		files, _ := filepath.Glob(filepath.Join(b.downloads, "*.txt"))
		if len(files) == 0 {
			return false
		}
		got, _ := os.ReadFile(files[0])
		return bytes.Equal(got, content)
	})
	b.visit(chromedp.Click("#logout"), "Signed out")
	b.visit(chromedp.Navigate(at(here.Nodes[1], "/hosts")), "You are not signed in")
}
