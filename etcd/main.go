// The etcd that Holdfast ships: etcd's own server, unchanged, at the version that go.mod and go.sum pin.
package main

import (
	"os"

	"go.etcd.io/etcd/server/v3/etcdmain"
)

func main() {
	etcdmain.Main(os.Args)
}
