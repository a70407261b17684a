// Package cluster tests chains of real processes under faults and load. Its tests enforce wall-clock
// limits, so they need the build tag "exclusive" and must not run beside other packages.
package cluster
