#include "tools/forward/forwarder.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <boost/json/value.hpp>
#include <fstream>
#include <thread>

#include "base/bytes.h"
#include "tools/forward/policy.h"

namespace tidecp::forward {
namespace {

using Clock = std::chrono::steady_clock;

// Each receiver and filter has a bookmark of its own.
std::string suffix_of(const Selection& selection, const Target& target) {
  const uint64_t key = checksum(
      fmt::format("{} {} {}", target.address, selection.filters, fmt::join(selection.types, ",")));
  return fmt::format("{}-{:016x}", target.kind, key);
}

}  // namespace

Forwarder::Forwarder(const Selection& selection, Target target, std::filesystem::path folder,
                     uint64_t first)
    : feed_(selection),
      target_(std::move(target)),
      bookmark_(std::move(folder), suffix_of(selection, target_), first),
      count_file_(bookmark_.folder() / (suffix_of(selection, target_) + ".count")) {
  std::ifstream(count_file_) >> sent_;
  saved_count_ = sent_;
}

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
  if (!is_connected_) feed_.connect();
  follow_lineage();
  Feed::Page page = feed_.read(bookmark_.progress());
  is_connected_ = !follow_lineage();
  if (!is_connected_) return {};
  if (!has_read_) {
    bookmark_.insist_on_writable();
    spdlog::info("{}: going on after event {}, as noted in {}", target_.kind,
                 bookmark_.progress().after, bookmark_.folder().string());
    has_read_ = true;
  }
  bookmark_.begin(page, feed_.name());
  return page;
} catch (const Error& error) {
  const Code code = error.code();
  if (!has_read_ && (code == Code::kInvalid || code == Code::kConflict || code == Code::kIo)) throw;
  is_connected_ = false;
  back_off("the cluster", error);
  return {};
}

// Returns whether it has changed.
bool Forwarder::follow_lineage() {
  if (feed_.lineage() == bookmark_.lineage()) return false;
  bookmark_.turn_to(feed_.lineage());
  target_.receiver->note_other_cluster();
  return true;
}

void Forwarder::deliver(const Feed::Page& page) {
  std::vector<Event> events;
  for (const Event& event : page.events) {
    if (std::optional<Event> wanted = feed_.wanted(event)) events.push_back(*std::move(wanted));
  }
  for (size_t i = 0; target_.is_numbered && i < events.size(); ++i) {
    events[i]["sequence"] = sent_ + i + 1;
  }
  auto passed = page.events.begin();
  for (size_t done = 0;;) {
    try {
      if (done < events.size()) {
        const size_t count = target_.receiver->deliver(std::span(events).subspan(done));
        done += count;
        sent_ += count;
        pause_ = 0s;
      }
      const uint64_t next = done < events.size() ? id_of(events[done]) : UINT64_MAX;
      while (passed != page.events.end() && id_of(*passed) < next) bookmark_.pass(page, *passed++);
      if (done == events.size()) {
        bookmark_.pass(page);
        return save();
      }
      if (Clock::now() >= next_save_) save();
    } catch (const Error& error) {
      const uint64_t waiting = done < events.size() ? id_of(events[done]) : 0;
      back_off(target_.kind, Error(error.code(), "at event {}: {}", waiting, error.what()));
    }
  }
}

// Alerts must not wait for a disk. A receiver may never have confirmed all, so an earlier progress
// is kept until it has confirmed that.
void Forwarder::save() {
  const uint64_t confirmed = sent_ - target_.receiver->unconfirmed();
  try {
    if (confirmed == sent_) {
      pending_.reset();
      save_count(sent_);
      bookmark_.save();
    } else if (!pending_) {
      pending_ = {sent_, bookmark_.draft()};
    } else if (pending_->sent <= confirmed) {
      save_count(pending_->sent);
      bookmark_.save(std::exchange(pending_, {})->draft);
    }
  } catch (const Error& error) {
    warnings_.add("a restart will repeat events", error);
  }
  const auto& open = bookmark_.progress().open;
  next_save_ = Clock::now() + kPolicy.save_interval_for_finding * (open ? open->size() : 0);
}

// It goes before the bookmark, so that a crash between the two gives no number to a second event.
void Forwarder::save_count(uint64_t sent) {
  if (!target_.is_numbered || sent == saved_count_) return;
  bookmark_.save({count_file_, fmt::format("{}\n", sent)});
  saved_count_ = sent;
}

void Forwarder::rest() try {
  target_.receiver->rest([&]() -> std::optional<Listing> {
    try {
      if (is_connected_) return feed_.list();
    } catch (const Error& error) {
      if (error.code() != Code::kNotFound) back_off("the cluster", error);
    }
    return {};
  });
  save();
} catch (const Error& error) {
  back_off(target_.kind, error);
}

void Forwarder::back_off(std::string_view side, const Error& error) {
  warnings_.add(fmt::format("waiting for {}", side), error);
  pause_ = std::clamp<Duration>(2 * pause_, 100ms, kPolicy.longest_pause);
  std::this_thread::sleep_for(pause_);
}

}  // namespace tidecp::forward
