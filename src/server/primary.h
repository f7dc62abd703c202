// Serves reads of blocks.
#pragma once

#include "server/primary_writes.h"

namespace ff {

class Primary {
 public:
  Primary(Replica& replica, Mender& mender, PrimaryWrites& writes)
      : replica_(replica), mender_(mender), writes_(writes) {}

  void on_read(LinkId link, Lane lane, const Read& read, Nanos now);
  // It is this read's turn on the link.
  void serve(Lane lane, const Transfer& transfer, Nanos now);

 private:
  void refuse(Lane lane, const Transfer& transfer, Reason reason) {
    replica_.refuse_read(lane, transfer, reason);
  }
  // False unless it has told the reader to ask a relay.
  bool send_away(Lane lane, const Transfer& transfer, Nanos now);
  // False if there is nothing left to do for this promotion.
  bool take_promotion(Transfer& transfer, Nanos now);
  void serve_relayed(Lane lane, const Transfer& transfer, Nanos now);
  Data note_answer(const Transfer& transfer, std::uint32_t crc, Bytes block, Nanos now);
  void send_block(Lane lane, const Transfer& transfer, const Block& block, Nanos now);

  Replica& replica_;
  Mender& mender_;
  PrimaryWrites& writes_;
};

}  // namespace ff
