#include "tools/forward/forwarder.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/json/value.hpp>
#include <thread>

#include "base/bytes.h"
#include "tools/forward/policy.h"

namespace tidecp::forward {

Forwarder::Forwarder(const Selection& selection, Target target, std::filesystem::path folder,
                     uint64_t first)
    : feed_(selection),
      target_(std::move(target)),
      folder_(std::move(folder)),
      first_(first),
      key_(checksum(fmt::format("{} {} {}", target_.address, selection.filters,
                                fmt::join(selection.types, ",")))) {}

void Forwarder::run() {
  while (true) {
    const std::optional<Feed::Page> page = read();
    if (page) deliver(*page);
    if (page && !page->is_last) continue;
    rest();
    std::this_thread::sleep_for(kPolicy.poll_interval);
  }
}

std::optional<Feed::Page> Forwarder::read() try {
  if (!bookmark_) {
    const std::string name = fmt::format("{}-{}-{:016x}", feed_.connect(), target_.kind, key_);
    bookmark_.emplace(folder_ / name, first_);
  }
  Feed::Page page = feed_.read(bookmark_->id());
  if (!std::exchange(has_read_, true)) {
    spdlog::info("{}: going on after event {}, as noted in {}", target_.kind, bookmark_->id(),
                 folder_.string());
  }
  return page;
} catch (const Error& error) {
  if (!has_read_ && (error.code() == Code::kInvalid || error.code() == Code::kIo)) throw;
  bookmark_.reset();
  back_off("the cluster", error);
  return {};
}

// No event is given up, even one that the receiver refuses: a refusal is mostly of its settings.
void Forwarder::deliver(const Feed::Page& page) {
  for (size_t done = 0;;) {
    try {
      if (done == page.events.size()) return bookmark_->move_to(page.after);
      done += target_.receiver->deliver(std::span(page.events).subspan(done));
      pause_ = 0s;
      if (page.is_in_order)
        bookmark_->move_to(page.events[done - 1].at("id").to_number<uint64_t>());
    } catch (const Error& error) {
      back_off(target_.kind, error);
    }
  }
}

void Forwarder::rest() try {
  target_.receiver->rest([&]() -> std::optional<Listing> {
    try {
      if (bookmark_) return feed_.list();
    } catch (const Error& error) {
      if (error.code() != Code::kNotFound) back_off("the cluster", error);
    }
    return {};
  });
} catch (const Error& error) {
  back_off(target_.kind, error);
}

void Forwarder::back_off(std::string_view side, const Error& error) {
  const Time now = std::chrono::steady_clock::now();
  const auto [warned, is_first] = warned_.emplace(side, now);
  if (is_first || now > warned->second + kPolicy.warning_interval) {
    spdlog::warn("waiting for {}: {}", side, error.what());
    warned->second = now;
  }
  pause_ = std::clamp<Duration>(2 * pause_, 100ms, kPolicy.longest_pause);
  std::this_thread::sleep_for(pause_);
}

}  // namespace tidecp::forward
