// Package s3test runs a real S3 server, SeaweedFS, for one test and on the loopback address alone.
package s3test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/kestrel-transit/kestrel/internal/kit/await"
)

const (
	accessKey = "kestrel-test"
	secretKey = "known-to-everyone"
	users     = `{"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
		"credentials": [{"accessKey": "` + accessKey + `", "secretKey": "` + secretKey + `"}]}]}`
	// startLimit is when a server is taken to hang. It needs a few seconds.
	startLimit = 3 * time.Minute
)

// Server is stopped when its test ends.
type Server struct {
	t         *testing.T
	dir       string
	address   string
	arguments []string
	process   *exec.Cmd
}

// Start returns a server with no bucket. Under -short it skips the test.
func Start(t *testing.T) *Server {
	t.Helper()
	if testing.Short() {
		t.Skip("it runs an S3 server")
	}
	s := &Server{t: t, dir: t.TempDir()}
	s.must(os.WriteFile(filepath.Join(s.dir, "users.json"), []byte(users), 0o600))
	s.must(os.WriteFile(filepath.Join(s.dir, "keys"), []byte(accessKey+"\n"+secretKey+"\n"), 0o600))
	s.arguments = []string{
		"-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false", "-master.peers=none",
		"-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.minFreeSpace=0", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config=users.json", "-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0", "-s3.localSocket=s3.sock",
	}
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc"} {
		s.arguments = append(s.arguments, fmt.Sprintf("-%s=%d", flag, s.reservePort()))
	}
	port := s.reservePort()
	s.arguments = append(s.arguments, fmt.Sprint("-s3.port=", port))
	s.address = fmt.Sprint("127.0.0.1:", port)
	s.start()
	t.Cleanup(s.Kill)
	return s
}

// reservePort keeps a port from every other Server on the machine, until the test ends. A network namespace
// would not part two that had the same, since SeaweedFS calls itself through sockets in /tmp that are named by its ports.
func (s *Server) reservePort() int {
	for port := 9500; port < 10_000; port++ { // below those of package devnet
		lock := flock.New(fmt.Sprintf("/tmp/kestrel-s3test-%d.lock", port))
		if locked, _ := lock.TryLock(); locked { // another user's file is as good as taken
			s.t.Cleanup(func() { lock.Close() })
			return port
		}
	}
	s.t.Fatal("no port is free for the S3 server")
	return 0
}

// program prefers the one that .ci/install has put in the checkout.
func program() string {
	module, _ := exec.Command("go", "env", "GOMOD").Output() // or else it is not found there
	if installed, err := exec.LookPath(filepath.Join(filepath.Dir(string(module)), "bin/s3/bin/weed")); err == nil {
		return installed
	}
	return "weed"
}

// Kill ends the server's process, if it has one.
func (s *Server) Kill() {
	_ = s.process.Process.Kill()
	_ = s.process.Wait()
}

func (s *Server) start() {
	s.t.Helper()
	log, err := os.Create(filepath.Join(s.dir, "log"))
	s.must(err)
	defer log.Close()
	command := exec.Command(program(), s.arguments...)
	command.Dir = s.dir
	command.Env = []string{"HOME=" + s.dir, "TMPDIR=" + s.dir, "GOMAXPROCS=2"} // and nobody's settings or credentials
	command.Stderr = log
	if err := command.Start(); err != nil {
		s.t.Fatalf("%v: run `sh .ci/install`, or put SeaweedFS on the PATH", err)
	}
	s.process = command
}

// Archive returns the address of one in a bucket, which need not exist yet.
func (s *Server) Archive(bucket string) string {
	return fmt.Sprintf("http://%s/%s/chain?keys=%s", s.address, bucket, filepath.Join(s.dir, "keys"))
}

// MakeBucket returns once the bucket takes objects.
func (s *Server) MakeBucket(name string) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), startLimit)
	defer cancel()
	client, err := minio.New(s.address, &minio.Options{Creds: credentials.NewStaticV4(accessKey, secretKey, ""), MaxRetries: 1})
	s.must(err)
	for await.Sleep(ctx, 100*time.Millisecond) {
		_ = client.MakeBucket(ctx, name, minio.MakeBucketOptions{}) // it may exist, and the object shows whether it does
		if _, err = client.PutObject(ctx, name, "ready", strings.NewReader("yes"), 3, minio.PutObjectOptions{}); err == nil {
			return
		}
	}
	log, _ := os.ReadFile(filepath.Join(s.dir, "log"))
	s.t.Fatalf("the S3 server takes no object: %v\n%s", err, log)
}

func (s *Server) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}
