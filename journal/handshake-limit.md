# One limit on handshakes
