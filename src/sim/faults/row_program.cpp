#include "sim/faults/row_program.h"

namespace ff::sim {
namespace {

static_assert(kCheckedRowBytes == kShortBlockBytes);

}  // namespace

RowProgram::RowProgram(Stage& stage, NodeHost& node, std::uint64_t seed)
    : stage_(stage), node_(node), random_(seed) {
  if (!stage.rows) stage.create_rows();
  for (auto count = random_.between(1, 2); count > 0; --count) {
    threads_.push_back({BandWriter(*stage.rows)});
  }
}

Nanos RowProgram::next_due() const {
  return std::ranges::min_element(threads_, {}, &Thread::due)->due;
}

void RowProgram::advance(Nanos now) {
  for (Thread& thread : threads_) {
    if (thread.due <= now) step(thread, now);
  }
}

bool RowProgram::is_idle() const {
  return unaudited_rows_ == 0 && std::ranges::all_of(threads_, [](const Thread& thread) {
           return thread.state == Thread::State::kThinking;
         });
}

void RowProgram::step(Thread& thread, Nanos now) {
  if (thread.state == Thread::State::kThinking) {
    think(thread);
    return choose(thread, now);
  }
  thread.due = now + kPollNs;
  if (thread.state == Thread::State::kPieces || thread.job->attachment.agent_is_alive()) return;
  complete(&thread - threads_.data(), FF_WRITE_UNKNOWN, {});
}

void RowProgram::think(Thread& thread) {
  const Nanos most = stage_.habits.think_ns;
  const Nanos gap = unaudited_rows_ != 0 ? 1 : kPollNs;
  thread.state = Thread::State::kThinking;
  thread.due = node_.host().now() + (is_winding_down_ ? gap : spread(random_, most / 256, most));
}

// A program may go on reading a dead agent's memory for a while before it notices.
bool RowProgram::reattach() {
  const bool keeps =
      job_ && (job_->attachment.agent_is_alive() || (!is_winding_down_ && !one_in(random_, 50)));
  if (!keeps && node_.host().is_running()) {
    job_ = std::make_shared<Job>(node_, one_of<std::size_t>(random_, {8, 64, 512}), *this);
    job_->attachment.open(stage_.row_region);
  }
  return job_ != nullptr;
}

void RowProgram::choose(Thread& thread, Nanos now) {
  if (!reattach()) return;
  thread.job = job_;
  thread.operation = {.key = stage_.key(stage_.row_region, 0),
                      .start = now,
                      .client = node_.options().id * 10U + 9,
                      .kind = is_winding_down_ ? OperationKind::kAudit : OperationKind::kRead};
  Attachment& attachment = job_->attachment;
  const bool can_ask = attachment.agent_is_running();
  if (is_winding_down_) {
    if (can_ask && unaudited_rows_ != 0) read_block(thread, --unaudited_rows_);
    return;
  }
  if (can_ask && one_in(random_, stage_.habits.write_odds)) return update(thread);
  if (can_ask && one_in(random_, 8)) return read_block(thread, pick_row());
  read_pieces(thread);
}

Operation RowProgram::operation_of(Thread& thread, Thread::State state) {
  thread.state = state;
  thread.due = node_.host().now() + kPollNs;
  const Nanos most = stage_.habits.timeout_ns;
  const Nanos timeout_ns = is_winding_down_ ? kPatientNs : spread(random_, most / 8, most);
  return {static_cast<std::uint64_t>(&thread - threads_.data()), thread.operation.key,
          node_.host().clock() + timeout_ns};
}

// Mostly one that is still being written.
std::uint32_t RowProgram::pick_row() {
  const std::uint32_t used = std::max(stage_.rows->used_rows(), 1U);
  return used - 1 - random_.below(one_in(random_, 4) ? used : std::min(used, 6U));
}

// Mostly the rows, or else blocks that other programs write whole, and perhaps have sealed.
const RegionInfo& RowProgram::pick_region(Attachment& attachment) {
  if (!attachment.agent_is_running() || !one_in(random_, 4)) return stage_.row_region;
  const RegionInfo& region = stage_.regions[random_.below(stage_.regions.size())];
  if (!attachment.job().regions.contains(region.id)) attachment.open(region);
  return region;
}

// Halves of blocks, of several regions and with repeats, by a call of any kind.
void RowProgram::read_pieces(Thread& thread) {
  constexpr std::uint16_t kHalf = kShortBlockBytes / 2;
  Job& job = *thread.job;
  std::array<std::uint64_t, kBatch> offsets{};
  Library::Read read;
  thread.pieces.clear();
  for (std::size_t at = 0, count = random_.between(1, kBatch); at < count; ++at) {
    const RegionInfo& region = pick_region(job.attachment);
    const bool is_of_rows = &region == &stage_.row_region;
    const std::uint32_t index = is_of_rows ? pick_row() : random_.below(stage_.habits.keys);
    const auto offset = static_cast<std::uint16_t>(is_of_rows ? random_.below(2) * kHalf : 0);
    const Piece piece{stage_.key(region, index).block, offset, kHalf};
    thread.pieces.push_back({region.id, piece});
    offsets[at] = piece.block * kBlockBytes + offset;
    read.parts.push_back({.region = &region,
                          .row_bytes = kHalf,
                          .ids = {&offsets[at], 1},
                          .at = CopyRows::place_of(&thread.bytes[at * kHalf]),
                          .is_uncached = one_in(random_, 4)});
  }
  if (one_in(random_, stage_.habits.hint_odds)) {
    for (const RowPart& part : read.parts) job.library.hint(part);
    if (!one_in(random_, 4)) return;
  }
  const Operation operation = operation_of(thread, Thread::State::kPieces);
  read.timeout_ns = operation.deadline - node_.host().clock();
  if (one_in(random_, 4)) read.unawaited_ns = spread(random_, kMicrosecond, kPollNs);
  // A copy that is made without a lease is confirmed only much later, when there may be a new one.
  const bool is_lapsed = node_.host().clock() >= job.attachment.leases().all_until;
  read.preemption = [this, is_long = is_lapsed && one_in(random_, 4)]() mutable {
    return std::exchange(is_long, false) ? spread(random_, kMillisecond, kSecond)
                                         : stage_.preemption(random_);
  };
  read.on_end = [this, token = operation.token](ff_status status, const RowReading& reading) {
    stage_.marks["hits of pieces"] += threads_[token].pieces.size() - reading.missed_pieces();
    stage_.marks["hits of pieces refused after the copy"] += reading.refused_hits();
    stage_.marks["pieces asked for again"] += reading.retried_pieces();
    complete(token, status, {});
  };
  job.library.read(std::move(read));
}

void RowProgram::update(Thread& thread) {
  const auto update = thread.writer.next();
  if (!update) return;
  const Bytes operand = std::as_bytes(std::span(&update->operand, 1));
  // As the library does for the regions of a call, and for the servers of a long one.
  std::vector<std::vector<std::byte>> piles(random_.between(1, 3));
  for (std::uint32_t row = 0; row < stage_.rows->band_rows(); ++row) {
    const BlockKey key = stage_.key(stage_.row_region, update->first_row + row);
    append_patch(piles[row % piles.size()], key.block, update->offset, operand,
                 patch_checksum(key, update->op, update->offset, operand));
  }
  std::vector<Section> sections;
  for (const Bytes pile : piles) {
    if (!pile.empty())
      sections.push_back({{.region = stage_.row_region.id, .op = update->op}, pile});
  }
  thread.batches.write(thread.job->attachment, operation_of(thread, Thread::State::kUpdate),
                       sections, node_.host().clock());
}

void RowProgram::read_block(Thread& thread, std::uint32_t row) {
  thread.operation.key = stage_.key(stage_.row_region, row);
  thread.pieces = {{stage_.row_region.id, {thread.operation.key.block, 0, kShortBlockBytes}}};
  Attachment& attachment = thread.job->attachment;
  const Operation read = operation_of(thread, Thread::State::kBlock);
  attachment.read(read.token, read.key, read.deadline - node_.host().clock());
}

void RowProgram::note_pieces(Thread& thread) {
  HistoryEntry read = thread.operation;
  read.end = node_.host().now();
  Bytes rest = thread.bytes;
  for (const auto& [region, piece] : thread.pieces) {
    const Bytes bytes = std::exchange(rest, rest.subspan(piece.length)).first(piece.length);
    ++stage_.marks["pieces read"];
    read.key.region = region;
    if (region == stage_.row_region.id) {
      stage_.rows->note_read(read, piece.block / stage_.habits.stride, piece.offset, bytes,
                             stage_.history);
    } else {
      read.key.block = piece.block;
      read.value = read_head<std::uint64_t>(bytes);  // A block's first word is its version.
      stage_.history.push_back(read);
    }
  }
}

void RowProgram::complete(std::uint64_t token, ff_status status, Bytes data) {
  Thread& thread = threads_.at(token);
  if (thread.state < Thread::State::kPieces) fail(FF_INTERNAL, "an operation was answered twice");
  HistoryEntry& operation = thread.operation;
  operation.end = node_.host().now();
  const std::size_t noted = stage_.history.size();
  if (thread.state == Thread::State::kUpdate) {
    thread.writer.note(operation, status, stage_.history);
    ++stage_.marks[status == FF_OK ? "row updates" : "failed row updates"];
    if (status == FF_DATA_LOST) ++stage_.marks["updates of lost rows"];
  } else if (status == FF_OK) {
    std::ranges::copy(data, thread.bytes.begin());
    note_pieces(thread);
  }
  for (std::size_t at = noted; stage_.log != nullptr && at < stage_.history.size(); ++at) {
    stage_.note(operation.end, "{}", describe(stage_.history[at]));
  }
  if (status != FF_OK && !stage_.excuses(status, operation.kind == OperationKind::kAudit)) {
    fail(status, "status {}, for rows: {}", static_cast<int>(status), describe(operation));
  }
  think(thread);
}

}  // namespace ff::sim
