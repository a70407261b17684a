package platform

// Injection carries a Runtime and a Network inside a public configuration struct, which
// embeds it under an unexported alias. It has no exported field or method, so it adds
// nothing to that struct's API, and only this module can set it.
type Injection struct {
	runtime Runtime
	network Network
}

func (i *Injection) setPlatform(runtime Runtime, network Network) { *i = Injection{runtime, network} }

// Inject returns a copy of config, which embeds an Injection, that carries runtime and network.
func Inject[Config any, Pointer interface {
	*Config
	setPlatform(Runtime, Network)
}](config Config, runtime Runtime, network Network) Config {
	Pointer(&config).setPlatform(runtime, network)
	return config
}

// ExtractInjection returns the arguments of Inject, and whether it was called.
func ExtractInjection(i Injection) (runtime Runtime, network Network, isInjected bool) {
	return i.runtime, i.network, i.runtime != nil
}
