package platform

import (
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"
)

func TestCPUAvailabilityExcludesTheTimeInWhichTheProcessIsStopped(t *testing.T) {
	const stopVariable = "CHAINSTORE_TEST_STOPS_ITSELF"
	if os.Getenv(stopVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), stopVariable+"=1")
		if output, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	// A busy machine can delay the stop until a test has ended, so tests are repeated until one contains it.
	stopper := exec.Command("sh", "-c", `kill -STOP $0; sleep 1; kill -CONT $0`, strconv.Itoa(os.Getpid()))
	lowest := make(chan float64)
	isStarted, isDone := make(chan struct{}), make(chan struct{})
	go func() {
		availability := 1.0
		for close(isStarted); ; {
			availability = min(availability, System{}.MeasureCPUAvailability(200*time.Millisecond).Availability)
			select {
			case <-isDone:
				lowest <- availability
				return
			default:
			}
		}
	}()
	<-isStarted
	err := stopper.Run()
	close(isDone)
	if actual := <-lowest; err != nil || actual <= 0 || actual > 0.25 {
		t.Errorf("error=%v availability=%g, expected above 0 and at most 0.25", err, actual)
	}
}
