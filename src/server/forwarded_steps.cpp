#include "server/forwarded_steps.h"

#include "server/stepper.h"

namespace ff {
namespace {

bool has_gradients(Bytes forms) {
  return std::ranges::any_of(forms, [](std::byte form) { return form != std::byte{}; });
}

}  // namespace

StepForwarder::Slot& StepForwarder::slot_for(LinkId link, const PreparedWrite::Terms& terms) {
  if (std::exchange(link_, link) != link) slots_ = {};
  const std::size_t vector_bytes = terms.stepping.terms.input_bytes();
  auto* slot = std::ranges::find_if(slots_, [&](const Slot& each) {
    return each.batch == terms.vectors->serial && each.vector_bytes == vector_bytes;
  });
  if (slot == slots_.end()) {
    slot = std::ranges::min_element(slots_, {}, &Slot::used_at);
    *slot = {.batch = terms.vectors->serial, .vector_bytes = vector_bytes};
  }
  return *slot;
}

void StepForwarder::add(LinkId link, const PreparedWrite::Terms& terms, const BlockPatches& outcome,
                        Bytes gradients, std::vector<std::byte>& message) {
  // The backup's own steps take about as long as a quarter of a row's bytes do in the kernel.
  bool is_shorter = !gradients.empty() && 4 * gradients.size() < 3 * outcome.patches.size();
  if (terms.vectors && !gradients.empty()) {
    if (!slot_) slot_ = &slot_for(link, terms) - slots_.data();
    const auto form = slots_[*slot_].vectors.choose(gradients, terms.stepping.terms,
                                                    terms.vectors->size, new_vectors_);
    is_shorter = form.are_gradients;
  }
  forms_.push_back(static_cast<std::byte>(is_shorter));
  if (!is_shorter) return outcome.append_to(message);
  BlockHead head = outcome.head;
  head.bytes = static_cast<std::uint16_t>(gradients.size());
  const std::size_t check_at = message.size() + sizeof head + offsetof(PatchHead, crc);
  const std::uint32_t check = read_head<PatchHead>(outcome.patches).crc;
  BlockPatches{head, gradients}.append_to(message);
  std::memcpy(&message[check_at], &check, sizeof check);
}

void StepForwarder::finish(const PreparedWrite::Terms& terms, std::vector<std::byte>& message,
                           Nanos now) {
  ForwardedTail tail{terms.stepping.terms, terms.shape, terms.stepping.inline_states};
  const auto append = [&](Bytes bytes) {
    message.insert(message.end(), bytes.begin(), bytes.end());
  };
  append(forms_);
  if (slot_ && has_gradients(forms_)) {
    Slot& slot = slots_[*slot_];
    slot.used_at = now;
    tail.all_vector_bytes = static_cast<std::uint32_t>(terms.vectors->size);
    tail.new_vectors = static_cast<std::uint32_t>(new_vectors_.size());
    tail.slot = static_cast<std::uint16_t>(*slot_);
    tail.is_first = std::exchange(slot.is_first, false) ? 1 : 0;
    append(std::as_bytes(std::span(new_vectors_)));
    for (const VectorNumber number : new_vectors_) {
      append(terms.vectors->at(number, slot.vector_bytes));
    }
  }
  append_head(message, tail);
  slot_.reset();
  forms_.clear();
  new_vectors_.clear();
}

void StepForwarder::forget_unused_since(Nanos time) {
  for (Slot& slot : slots_) {
    if (slot.batch != 0 && slot.used_at < time) slot = {};
  }
}

std::optional<StepReceiver::Steps> StepReceiver::take(const ReplicatePatches& message, Bytes all,
                                                      const ServerOptions& options, Nanos now) {
  used_at_ = now;
  if (all.size() < sizeof(ForwardedTail)) return std::nullopt;
  const auto tail = read_head<ForwardedTail>(all.last(sizeof(ForwardedTail)));
  if (!tail.terms.is_sound()) return std::nullopt;
  const std::size_t vector_bytes = tail.terms.input_bytes();
  const std::size_t number_bytes = tail.new_vectors * sizeof(VectorNumber);
  const std::size_t after_forms = number_bytes + tail.new_vectors * vector_bytes + sizeof tail;
  const std::size_t blocks = message.bases.size();
  if (blocks + after_forms > all.size()) return std::nullopt;
  Steps steps{{.region = message.region}, all.size() - after_forms - blocks};
  if (!has_gradients(all.subspan(steps.patch_bytes, blocks))) return steps;

  steps.terms.shape = tail.shape;
  steps.terms.stepping = {.terms = tail.terms,
                          .state = tail.inline_states ? ~message.region : 0,
                          .inline_states = tail.inline_states};
  const Write write{.region = message.region,
                    .shape = tail.shape,
                    .op = PatchOp::kStep,
                    .stepping = {steps.terms.stepping}};
  if (!has_sound_stepping(write, options) || tail.slot >= kVectorSlots ||
      tail.all_vector_bytes > kMostBagBatchBytes) {
    return std::nullopt;
  }
  if (tail.all_vector_bytes == 0) return steps;
  std::shared_ptr<VectorBuffer>& buffer = slots_[tail.slot];
  if (tail.is_first != 0) buffer = std::make_shared<VectorBuffer>(tail.all_vector_bytes);
  if (!buffer) return steps;
  const VectorList numbers{all.last(after_forms).first(number_bytes)};
  const std::byte* next = numbers.bytes.data() + number_bytes;
  for (std::size_t at = 0; at < numbers.size(); ++at, next += vector_bytes) {
    if ((numbers[at] + 1) * vector_bytes > buffer->size) return std::nullopt;
    std::memcpy(&buffer->bytes[numbers[at] * vector_bytes], next, vector_bytes);
  }
  steps.terms.vectors = buffer;
  return steps;
}

}  // namespace ff
