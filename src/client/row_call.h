// A RowReading in a real process: it waits, gives up, follows a restarted agent, and names errors.
#pragma once

#include "client/read_patience.h"
#include "reading/row_reading.h"

namespace ff {

// For one thread at a time. It can be used again.
class RowCall {
 public:
  RowCall(AgentLink& link, std::shared_ptr<Attachment> agent) : site_(link, std::move(agent)) {}

  [[nodiscard]] ReadSite& site() { return site_; }
  [[nodiscard]] RowReading& reading() { return reading_; }

  // There is a handle for each part. Both arrays must last until it ends. After any call
  // has thrown, and once the reading is done, the site's request buffer must be released.
  void start(std::span<const RowPart> parts, const RegionHandle* const* handles, bool is_awaited);
  // After the site has moved.
  void restart();
  // Goes on until the reading is done, or else returns what to wait for.
  std::optional<ReadSite::Pause> advance(ReadingDriver& driver, RowSink& sink);
  // Comes before that wait. False if it should go on at once instead.
  bool may_wait(ReadPatience& patience);

  // One step of `advance`.
  std::optional<ReadSite::Pause> step(ReadingDriver& driver, RowSink& sink);

  // These two also serve a reading of another kind. The first is the beginning of `start`.
  void name_parts(std::span<const RowPart> parts, const RegionHandle* const* handles);
  [[noreturn]] void fail_with(const ReadFailure& failure);

 private:
  ReadSite site_;
  RowReading reading_;
  std::span<const RowPart> parts_;
  const RegionHandle* const* handles_ = nullptr;
};

}  // namespace ff
