// As static_holder.c, with garbage and without the fork.
package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"strconv"
	"sync"
)

const threads, blockWords = 4, 8192

func eachBlock(blocks [][]uint64, work func(int)) {
	var all sync.WaitGroup
	for first := 0; first < threads; first++ {
		all.Add(1)
		go func(number int) {
			defer all.Done()
			for ; number < len(blocks); number += threads {
				work(number)
			}
		}(first)
	}
	all.Wait()
}

func main() {
	megabytes, _ := strconv.Atoi(os.Args[1])
	blocks, turn := make([][]uint64, megabytes*16), 0
	wordOf := func(number, at int) uint64 {
		mixed := uint64(number*blockWords+at+turn) * 0x9e3779b97f4a7c15
		return (mixed ^ mixed>>29) * 0xbf58476d1ce4e5b9
	}
	fill := func(number int) {
		blocks[number] = make([]uint64, blockWords)
		for at := range blocks[number] {
			blocks[number][at] = wordOf(number, at)
		}
	}
	check := func(number int) {
		for at, word := range blocks[number] {
			if word != wordOf(number, at) {
				panic("a wrong word")
			}
		}
	}
	eachBlock(blocks, fill)
	fmt.Println("ready", os.Getpid())
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); debug.FreeOSMemory() {
		eachBlock(blocks, check)
		fmt.Println("right")
		turn++
		eachBlock(blocks, fill)
	}
	eachBlock(blocks, check)
	fmt.Println("right")
	if len(os.Args) > 2 {
		child := exec.Command(os.Args[2], os.Args[3:]...)
		child.Stdout, child.Stderr = os.Stdout, os.Stderr
		if err := child.Run(); err != nil {
			panic(err)
		}
	}
}
