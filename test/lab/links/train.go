package links

import "encoding/binary"

// A train is what one read from a TUN device returns: a single packet, or a run
// of one TCP connection's packets that the kernel has not yet cut apart.
// Moving trains whole saves most system calls, as a network card's segmentation
// offload does. Rate, queue and loss still apply to each packet in the train.
//
//	0       1          2         4          6            8             10
//	+-------+----------+---------+----------+------------+-------------+------+-----+---------+
//	| flags | gso_type | hdr_len | gso_size | csum_start | csum_offset | IPv4 | TCP | payload |
//	+-------+----------+---------+----------+------------+-------------+------+-----+---------+
type train []byte

const (
	virtioHeader = 10
	maxTrain     = virtioHeader + 65535

	tcpFIN, tcpPSH, tcpCWR = 0x01, 0x08, 0x80
)

func (t train) ip() []byte { return t[virtioHeader:] }

func (t train) ipHeader() int { return int(t.ip()[0]&0x0f) * 4 }

// serviceType returns the IP header's field of that name, without the bits that signal congestion.
func (t train) serviceType() byte { return t.ip()[1] &^ 3 }

// layout returns the header bytes that every packet repeats, and the payload of a full packet.
func (t train) layout() (header, payload int) {
	if t[1] == 0 {
		return 0, len(t.ip())
	}
	return t.ipHeader() + int(t.ip()[t.ipHeader()+12]>>4)*4, int(binary.NativeEndian.Uint16(t[4:]))
}

// packets returns how many packets the train stands for.
func (t train) packets() int {
	header, payload := t.layout()
	return (len(t.ip()) - header + payload - 1) / payload
}

// wireBytes returns the size of the first n packets on the wire.
func (t train) wireBytes(n int) int {
	header, payload := t.layout()
	return n*header + min(n*payload, len(t.ip())-header)
}

// part returns a train of packets first to end-1. It is a copy, unless it is the whole.
func (t train) part(first, end int) train {
	total := t.packets()
	if first == 0 && end == total {
		return t
	}
	header, payload := t.layout()
	body := t.ip()[header:]
	body = body[first*payload : min(end*payload, len(body))]
	p := append(append(make(train, 0, virtioHeader+header+len(body)), t[:virtioHeader+header]...), body...)

	ip, tcp := p.ip()[:p.ipHeader()], p.ip()[p.ipHeader():]
	binary.BigEndian.PutUint16(ip[2:], uint16(len(p.ip())))
	binary.BigEndian.PutUint16(ip[10:], 0)
	binary.BigEndian.PutUint16(ip[10:], checksum(ip))
	// The TCP checksum stays marked as left to the hardware, so nobody reads it.
	binary.BigEndian.PutUint32(tcp[4:], binary.BigEndian.Uint32(tcp[4:])+uint32(first*payload))
	if first > 0 {
		tcp[13] &^= tcpCWR
	}
	if end < total {
		tcp[13] &^= tcpFIN | tcpPSH
	}
	return p
}

// checksum is the Internet checksum of an even number of bytes.
func checksum(b []byte) uint16 {
	var sum uint32
	for i := 0; i < len(b); i += 2 {
		sum += uint32(binary.BigEndian.Uint16(b[i:]))
	}
	for sum > 0xffff {
		sum = sum>>16 + sum&0xffff
	}
	return ^uint16(sum)
}
