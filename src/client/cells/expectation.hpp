// What a read may expect of its block.
#pragma once

#include <cairn/cairn.hpp>

namespace cairn::client {

/// The stated type or, if that is bytes, the pointer's parts'. Throws Invalid if they contradict each other.
Type memory_type(Pointer<const void> memory, Type stated);
/// Throws Invalid unless the stated type is the pointer's, or the memory may hold anything.
void check_cell_type(Pointer<const void> memory, Type stated);
/// Whether they are integers of one width, of which one is signed or a boolean.
bool differ_in_sign(Type one, Type other);

/// Throws Invalid unless a block of this type and size meets the request's `type` and `whole`.
void check_expectation(const ReadRequest& request, Type type, std::uint64_t size);
/// Throws Invalid unless the block matches as the request asks. Returns the bytes to read.
std::uint64_t check_expectation(const BlockRequest& request, const Layout& layout, std::uint64_t size);

/// For after a read from a block of this type. Signed and unsigned integers of one width stand for each
/// other, so this throws Invalid if a value means something else in the request's type.
void check_values(const ReadRequest& request, Type type);
void check_values(const BlockRequest& request, Type type);

}  // namespace cairn::client
