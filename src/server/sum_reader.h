// Adds pieces of an order up, and sends their sums. Like read_range it takes no lock and waits for
// nobody, and each piece is read by the same rules.
//
// The rules of sums:
// 1. Each piece in a sum is read as an uncached one is, and the server itself checks it against its
//    sectors' sums.
// 2. A piece that is unsettled, absent, refused or damaged is left out, and gets a gap. The program
//    then reads it by itself, so only ordinary reads wait, move to another copy or have a block
//    repaired.
// 3. A sum's checksum covers its vector and which pieces are in it. A sum counts only if that
//    matches and the agent holds both leases of each of its pieces. Otherwise all its pieces are
//    read by themselves.
// 4. A sum has at most 64 pieces. Each is charged to its tenant as 64 bytes of the link or a
//    quarter of its length, whichever is more, unless the sum's own bytes come to more. So sums
//    take their turns in slices, as any batch does.
#pragma once

#include "server/read_access.h"

namespace ff {

// The range is whole sums. A piece that can't be read at once, or fails its check, is left out of
// its sum and gets a gap of no bytes. The asker then reads it by itself, which does the rest.
void read_sums(ReadAccess& access, const ReadOrder& order, AnswerRange range,
               std::uint32_t waited_us, Outlet& outlet);

}  // namespace ff
