package cli

type processCommands struct{}
