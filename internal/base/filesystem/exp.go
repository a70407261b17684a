package filesystem

import (
	"encoding/binary"
	"golang.org/x/sys/unix"
	"os"
	"syscall"
	"unsafe"
)

var expMode = os.Getenv("EXP")

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()

//go:nosplit
//go:uintptrescapes
func blockingCall(trap, a, b, c, d, e, f uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	r, _, errno := syscall.RawSyscall6(trap, a, b, c, d, e, f)
	exitsyscall()
	return r, errno
}

type iocb struct {
	data         uint64
	key, rwflags uint32
	op           uint16
	prio         int16
	fd           uint32
	buf, n       uint64
	off          int64
	_            uint64
	flags, resfd uint32
}
type aio struct {
	ctx uintptr
	efd int
	f   *os.File
	raw syscall.RawConn
}

var aios = make(chan *aio, 8)

func (f *directFile) expWrite(buffers [][]byte, offset int64, size int) (bool, error) {
	if expMode == "ring" || expMode == "nolock" {
		return false, nil
	}
	v := make([]unix.Iovec, len(buffers))
	for i, b := range buffers {
		v[i].Base = &b[0]
		v[i].SetLen(len(b))
	}
	return true, f.call("write", func(d int) error {
		over := offset+int64(size) <= readCachedSize(d)
		switch {
		case expMode == "plain":
			f.prepareToBlock()
			_, err := unix.Pwritev2(d, buffers, offset, unix.RWF_DSYNC)
			return err
		case expMode == "block" || !over:
			if _, e := blockingCall(unix.SYS_PWRITEV2, uintptr(d), uintptr(unsafe.Pointer(&v[0])), uintptr(len(v)), uintptr(offset), 0, unix.RWF_DSYNC); e != 0 {
				return e
			}
			return nil
		}
		var a *aio
		select {
		case a = <-aios:
		default:
			a = &aio{}
			if _, _, e := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&a.ctx)), 0); e != 0 {
				panic(e)
			}
			a.efd, _ = unix.Eventfd(0, unix.EFD_NONBLOCK)
			a.f = os.NewFile(uintptr(a.efd), "e")
			a.raw, _ = a.f.SyscallConn()
		}
		cb := &iocb{rwflags: unix.RWF_DSYNC, op: 8, fd: uint32(d), buf: uint64(uintptr(unsafe.Pointer(&v[0]))), n: uint64(len(v)), off: offset, flags: 1, resfd: uint32(a.efd)}
		sink = v
		sink2 = cb
		call := unix.Syscall
		if expMode == "aioraw" {
			call = unix.RawSyscall
		}
		p := new(*iocb)
		*p = cb
		sink3 = p
		if _, _, e := call(unix.SYS_IO_SUBMIT, a.ctx, 1, uintptr(unsafe.Pointer(p))); e != 0 {
			panic(e)
		}
		var ev [32]byte
		var ts unix.Timespec
		a.raw.Read(func(uintptr) bool {
			n, _, _ := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, a.ctx, 0, 1, uintptr(unsafe.Pointer(&ev)), uintptr(unsafe.Pointer(&ts)), 0)
			return n == 1
		})
		if int(binary.LittleEndian.Uint64(ev[16:])) != size {
			panic("short")
		}
		aios <- a
		return nil
	})
}

var sink, sink2, sink3 any
