// Command mutation checks that the tests can fail. It breaks one clause of a rule in
// docs/protocol.md at a time, requires a named test to fail, and prints the results
// as a Markdown table. It applies each mutant with the go command's -overlay flag, so
// it never modifies the source tree. Run it from the module's root.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"regexp"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

var (
	namePattern   = flag.String("run", "", "select the mutants whose rule and description, joined by a space, match this `regexp`")
	filePattern   = flag.String("file", "", "select the mutants that edit a file whose path matches this `regexp`")
	isCompileOnly = flag.Bool("compile", false, "only check that each mutant applies and compiles")
	jobCount      = flag.Int("jobs", runtime.GOMAXPROCS(0), "check this `number` of mutants at a time")
	isVerbose     = flag.Bool("v", false, "print the output of each test that kills its mutant")
)

func main() {
	flag.Parse()
	if err := runMutants(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runMutants() error {
	if *jobCount < 1 {
		return fmt.Errorf("-jobs=%d, expected at least 1", *jobCount)
	}
	selected, err := selectMutants(*namePattern, *filePattern)
	if err != nil {
		return err
	}
	// A stale mutant fails the run before any test starts. The tests reuse the compiled packages.
	if err := errors.Join(checkMutants(selected, mutant.checkCompiles)...); err != nil {
		return err
	}
	if *isCompileOnly {
		fmt.Printf("%d mutants apply and compile.\n", len(selected))
		return nil
	}
	// Each test runs once on the unmodified code, however many mutants name it.
	baselines := map[testID]func() error{}
	for _, m := range selected {
		baselines[m.test] = sync.OnceValue(m.test.checkPasses)
	}
	errs := checkMutants(selected, func(m mutant) error { return errors.Join(m.checkKilled(), baselines[m.test]()) })
	printResults(selected, errs)
	return errors.Join(errs...)
}

func selectMutants(namePattern, filePattern string) ([]mutant, error) {
	nameFilter, err := regexp.Compile(namePattern)
	if err != nil {
		return nil, fmt.Errorf("-run: %w", err)
	}
	fileFilter, err := regexp.Compile(filePattern)
	if err != nil {
		return nil, fmt.Errorf("-file: %w", err)
	}
	selected := slices.DeleteFunc(slices.Clone(mutants), func(m mutant) bool {
		return !nameFilter.MatchString(m.getName()) || !slices.ContainsFunc(m.listPaths(), fileFilter.MatchString)
	})
	if len(selected) == 0 {
		return nil, fmt.Errorf("-run=%q -file=%q matches no mutant", namePattern, filePattern)
	}
	return selected, nil
}

// checkMutants calls check for each mutant in parallel and returns one result per mutant.
func checkMutants(selected []mutant, check func(mutant) error) []error {
	errs := make([]error, len(selected))
	var group errgroup.Group
	group.SetLimit(*jobCount)
	for index, m := range selected {
		group.Go(func() error {
			if err := check(m); err != nil {
				errs[index] = fmt.Errorf("%s: %w", m.getName(), err)
			}
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
	return errs
}

func printResults(selected []mutant, errs []error) {
	fmt.Println("| Rule | Mutant | Failing test |\n| --- | --- | --- |")
	killedCount := 0
	for index, m := range selected {
		result := "**none**"
		if errs[index] == nil {
			result = fmt.Sprintf("%s `%s`", m.test.directory, m.test.name)
			killedCount++
		}
		fmt.Printf("| %s | %s | %s |\n", m.rule, m.description, result)
	}
	fmt.Printf("\n%d of %d mutants were killed.\n", killedCount, len(selected))
}
