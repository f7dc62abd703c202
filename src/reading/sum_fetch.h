// Asks servers for sums of rows, once. A row that is not in a good sum, for whatever reason, is
// handed back to be read by itself. So Fetch alone waits, asks again and has damage repaired.
#pragma once

#include "protocol/bag_sums.h"
#include "reading/fetch.h"

namespace ff {

class SumFetch {
 public:
  struct Table {
    RegionId region = 0;
    ff_element element = FF_FLOAT32;
    std::uint32_t row_bytes = 0;
    Matrix out;  // A bag's sums are added to its vector here.
  };
  struct Member {
    Piece piece;
    Lessors lessors;  // They name its shard even if it is sealed.
  };
  using LeftOut = absl::FunctionRef<void(std::uint32_t table, std::uint32_t bag, Piece piece)>;

  // It must be done, or its request buffer must have been released.
  void reset(HeldRequestBuffer& request_buffer);
  // Tables are numbered as they come.
  void add_table(const Table& table) { tables_.push_back(table); }
  // Adds a row to the sum of that bag at that server. All of a table's come together, bag after
  // bag, with no `ask` between them.
  void add(ServerId server, std::uint32_t table, std::uint32_t bag, Member member) {
    if (server >= queues_.size()) queues_.resize(server + 1);
    Queue& queue = queues_[server];
    if (queue.posted_sums == queue.sums.size()) servers_.push_back(server);
    if (queue.sums.empty() || queue.sums.back().bag != bag || queue.sums.back().table != table ||
        queue.sums.back().rows == kMostSummedPieces) {
      queue.sums.push_back({table, bag});
    }
    ++queue.sums.back().rows;
    queue.members.push_back(member);
  }

  // Posts what the request buffer has room for.
  void ask();
  // Takes the answers that have come.
  void take(LeaseClock clock, LeftOut left_out);

  [[nodiscard]] bool is_done() const { return servers_.empty() && flights_.empty(); }
  // Whether only the request buffer's other requests, by ending, can make room for its own.
  [[nodiscard]] bool is_stalled() const { return !servers_.empty() && flights_.empty(); }
  [[nodiscard]] std::size_t arrived_bytes() const { return arrived_bytes_; }
  [[nodiscard]] std::size_t summed_rows() const { return summed_rows_; }

 private:
  struct Sum {
    std::uint32_t table = 0;
    std::uint32_t bag = 0;
    std::uint32_t rows = 0;
  };
  // What one server is asked for.
  struct Queue {
    std::vector<Sum> sums;
    std::vector<Member> members;
    std::size_t posted_sums = 0;
    std::size_t posted_members = 0;
  };
  struct Flight {
    ServerId server = 0;
    std::uint32_t first_sum = 0;  // In its queue.
    std::uint32_t sums = 0;
    std::uint32_t first_member = 0;
    std::uint32_t members = 0;
    std::uint32_t answer_bytes = 0;
    std::uint32_t parts = 0;
    std::uint32_t room_at = 0;
    std::uint32_t request = 0;

    // Its room has the answer, the parts, the pieces and their gaps' marks.
    [[nodiscard]] std::uint32_t parts_at() const { return room_at + answer_bytes; }
    [[nodiscard]] std::uint32_t pieces_at() const {
      return parts_at() + parts * sizeof(RequestPart);
    }
    [[nodiscard]] std::uint32_t gaps_at() const {
      return pieces_at() + members * sizeof(RoutedPiece);
    }
    [[nodiscard]] std::uint32_t bytes() const { return gaps_at() + members - room_at; }
  };

  [[nodiscard]] std::uint32_t bytes_of(const Sum& sum) const {
    return sum_bytes(tables_[sum.table].element, tables_[sum.table].row_bytes);
  }
  [[nodiscard]] std::span<const Sum> sums_of(const Flight& flight) const {
    return std::span(queues_[flight.server].sums).subspan(flight.first_sum, flight.sums);
  }
  [[nodiscard]] std::span<const Member> members_of(const Flight& flight) const {
    return std::span(queues_[flight.server].members).subspan(flight.first_member, flight.members);
  }
  [[nodiscard]] Flight next_flight(ServerId server, std::size_t most_bytes) const;
  void post(const Flight& flight);
  // `gaps` may be null.
  [[nodiscard]] bool is_good(const Flight& flight, const RequestEnd& end, const std::byte* gaps,
                             LeaseClock clock) const;
  void take(const Flight& flight, LeaseClock clock, LeftOut left_out);

  HeldRequestBuffer* request_buffer_ = nullptr;
  std::vector<Table> tables_;
  std::vector<Queue> queues_;      // By server.
  std::vector<ServerId> servers_;  // Those with sums to post, which take turns.
  std::size_t turn_ = 0;
  std::vector<Flight> flights_;
  std::size_t flying_bytes_ = 0;
  std::size_t arrived_bytes_ = 0;
  std::size_t summed_rows_ = 0;
};

}  // namespace ff
