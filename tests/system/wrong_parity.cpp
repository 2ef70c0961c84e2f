// Preloaded into the `cairn` program, this takes the place of ISA-L's function, so that it writes wrong
// parity.
extern "C" unsigned char gf_inv(unsigned char value) { return value; }
