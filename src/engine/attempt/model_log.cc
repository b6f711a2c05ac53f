#include "engine/attempt/model_log.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "base/bytes.h"
#include "env/discard.h"
#include "env/numbered_files.h"

namespace tidecp::engine {
namespace {

constexpr std::string_view kPrefix = "model-";
constexpr uint32_t kFormat = 1;

// A file ends once its patches come to so many times its first entry, unless it is tiny.
constexpr uint64_t kPatchesPerFirst = 2;
constexpr uint64_t kLeastFileBytes = 256 << 10;

// A loss of power takes the entries of about this long, which is well within the time for which the
// ledger retains a version. Other workers may lose more than this one, so a file outlives its
// successor's start by the second figure, unless that ends sooner.
constexpr Duration kSyncDelay = 2s;
constexpr Duration kOverlap = 5s;

// A file is a series of frames: a checksum, and a string with the format, a name and a Body.
struct Body {
  std::optional<std::pair<cp::Summary, bool>> summary;  // And whether any changes waited.
  factors::Rows::Patch patch;
  wire::Added<std::optional<std::pair<cp::Legacy, ledger::StripeNumber>>> legacy;  // From 0.6.0.
  wire::Added<Bytes> old_periods;                                                  // From 0.8.0.

  static Body of(const ModelLog::Entry& entry, factors::Rows::Patch patch) {
    Body body{.patch = std::move(patch), .old_periods = {entry.old_periods}};
    if (const std::optional<Remembered>& rest = entry.rest) {
      body.summary = {rest->summary, rest->legacy.waited > 0};
      body.legacy = {std::pair(rest->legacy, rest->checked_through)};
    }
    return body;
  }

  std::optional<Remembered> rest() const {
    if (!summary) return std::nullopt;
    if (legacy.value) return Remembered{summary->first, legacy.value->first, legacy.value->second};
    return Remembered{summary->first, {.waited = summary->second ? 1.0 : 0.0}};
  }
};

std::string file_name(uint64_t number) { return fmt::format("{}{}", kPrefix, number); }

// The two parts of a frame are not joined, since the second may be large.
std::array<Bytes, 2> encode_frame(const ModelLog::Entry& entry, factors::Rows::Patch patch) {
  wire::Writer writer;
  writer.put(kFormat);
  writer.put(entry.name);
  writer.put(Body::of(entry, std::move(patch)));
  Bytes content = writer.take();
  return {wire::encode(checksum(content)) + wire::encode(content.size()), std::move(content)};
}

// Gives each frame's name and body to `goes_on`, until that returns false. Throws kCorrupt at a
// frame that is damaged, or of another release's format.
void read_frames(BytesView file,
                 absl::FunctionRef<bool(const ModelLog::Name&, wire::Reader&)> goes_on) {
  for (wire::Reader frames(file); !frames.rest().empty();) {
    const auto sum = frames.get<uint64_t>();
    const BytesView content = frames.raw(frames.count());
    if (checksum(content) != sum) throw Error(Code::kCorrupt, "a checksum is wrong");
    wire::Reader reader(content);
    reader.format("a log of the model", kFormat, kFormat);
    if (!goes_on(reader.get<ModelLog::Name>(), reader)) return;
  }
}

}  // namespace

ModelLog::ModelLog(Env& env, std::function<bool()> disk_has_room)
    : env_(env),
      disk_has_room_(std::move(disk_has_room)),
      added_(env.make_signal()),
      rested_(env.make_signal()) {}

void ModelLog::start() {
  env_.spawn([this] {
    if (const auto files = numbered_files(env_.disk(), kPrefix); !files.empty())
      number_ = files.back();
    for (;;) {
      added_->wait_until(kNever, [this] { return next_.has_value(); });
      writing_ = true;
      try {
        if (!disk_has_room_()) throw Error(Code::kFull, "the disk is nearly full");
        write(*std::exchange(next_, {}));
      } catch (const Error& error) {
        spdlog::debug("could not log the model: {}", error.what());
        next_.reset();
        file_.reset();
        written_ = {};
        remove_before(number_ + 1);
      }
      writing_ = false;
      rested_->notify();
    }
  });
}

void ModelLog::add(Entry entry) {
  next_ = std::move(entry);
  added_->notify();
}

bool ModelLog::await_written(Time deadline) {
  return rested_->wait_until(deadline, [this] { return !next_ && !writing_; });
}

void ModelLog::write(const Entry& entry) {
  // A later version is staged only once the file's first is published.
  if (first_version_ && *first_version_ < entry.name.version) {
    first_version_.reset();
    has_published_ = number_;
    remove_before(number_ - 1);
    overlap_ends_ = env_.now() + kOverlap;
  } else if (!first_version_ && env_.now() >= overlap_ends_) {
    overlap_ends_ = kNever;
    remove_before(number_);
  }
  auto patch = unlocked(env_, [&] { return entry.rows.patch_from(written_); });
  // After a sweep the patch has nearly all rows, and they should not be written twice.
  const uint64_t patch_bytes = patch.rows.bytes();
  const bool is_long = bytes_ - first_bytes_ > kPatchesPerFirst * first_bytes_ ||
                       2 * patch_bytes > entry.rows.bytes();
  if (!file_ || (is_long && !first_version_ && bytes_ > kLeastFileBytes)) {
    remove_before(has_published_);
    file_ = env_.disk().open(file_name(++number_));
    first_version_ = entry.name.version;
    bytes_ = 0;
    patch = entry.rows.patch_from({});
  }
  const bool is_first = bytes_ == 0;
  for (const Bytes& part : unlocked(env_, [&] { return encode_frame(entry, std::move(patch)); })) {
    file_->write(bytes_, part);
    bytes_ += part.size();
  }
  if (is_first) first_bytes_ = bytes_;
  written_ = entry.rows;
  sync_soon();
}

void ModelLog::sync_soon() {
  if (!unsynced_.empty() && unsynced_.back() == file_) return;
  unsynced_.push_back(file_);
  if (unsynced_.size() > 2) unsynced_.erase(unsynced_.begin());  // That one is about to be removed.
  if (unsynced_.size() > 1) return;
  env_.spawn([this] {
    env_.sleep(kSyncDelay);
    try {
      for (const auto& file : std::exchange(unsynced_, {})) file->sync();
    } catch (const Error& error) {
      spdlog::debug("could not sync the log of the model: {}", error.what());
    }
  });
}

// The newest comes first. Returns the number of the one at which it was done, or 0.
uint64_t ModelLog::read_files(absl::FunctionRef<bool(BytesView)> is_done) {
  const std::vector<uint64_t> files = numbered_files(env_.disk(), kPrefix);
  for (const uint64_t number : files | std::views::reverse) {
    try {
      const std::shared_ptr<File> file = env_.disk().open(file_name(number));
      const Bytes bytes = file->read(0, file->size());
      if (unlocked(env_, [&] { return is_done(bytes); })) return number;
    } catch (const Error& error) {
      spdlog::debug("{} ends early: {}", file_name(number), error.what());
    }
  }
  return 0;
}

std::optional<ModelLog::Entry> ModelLog::find(const Name& name) {
  std::optional<Entry> entry;
  const uint64_t number = read_files([&](BytesView file) {
    factors::Rows rows;
    read_frames(file, [&](const Name& found, wire::Reader& reader) {
      if (found.version > name.version) return false;
      const auto body = reader.get<Body>();
      rows = rows.patched(body.patch);
      if (found == name) entry = {name, body.rest(), rows, body.old_periods.value};
      return !entry;
    });
    return entry.has_value();
  });
  has_published_ = std::max(has_published_, number);
  return entry;
}

std::vector<ModelLog::Name> ModelLog::names_from(Version first) {
  std::vector<Name> names;
  read_files([&](BytesView file) {
    read_frames(file, [&](const Name& name, wire::Reader& /*body*/) {
      if (name.version >= first) names.push_back(name);
      return true;
    });
    return false;
  });
  return names;
}

void ModelLog::remove_before(uint64_t file) {
  try {
    for (const uint64_t number : numbered_files(env_.disk(), kPrefix)) {
      if (number < file) discard(env_.disk(), file_name(number));
    }
  } catch (const Error& error) {
    spdlog::warn("could not remove an old log of the model: {}", error.what());
  }
}

}  // namespace tidecp::engine
