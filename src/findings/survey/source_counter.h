#pragma once

#include <functional>

#include "findings/rules/counts.h"
#include "findings/survey/busy_hosts.h"
#include "findings/survey/fibre_reader.h"
#include "findings/survey/nominees.h"

namespace tidecp::findings {

// The fibres of one source that one worker has.
struct Part {
  Key source;
  tensor::Index index = 0;
  std::vector<size_t> tiles;  // Their places in the store.
  double share = 0;  // Of the source's positions: 1 if no other tile can have any of its fibres.
  uint64_t fibres = 0;
  bool may_span_sites = false;
  bool abandoned = false;  // It is too large for a quick survey.

  // With so many of its fibres, a host or a block's port is nominated.
  double bar_of_host() const;
  double bar_of_block() const;
};

// The share of a source's positions that lie in a range, which has some.
double share_of(Key source, Range range);

// What some parts of a source say that it may have scanned. Those of parts add up.
struct Nomination {
  std::vector<Aim> aims;  // One part's are the likeliest first. Those that are added must ascend.
  Targets scattered;
  bool may_scatter = false;  // Those ports have most of some part's fibres.
  uint64_t fibres = 0;
  bool may_span_sites = false;
  bool abandoned = false;
  double margin = 0;  // Of one part: fewer new fibres than this cannot set `may_scatter`.

  void add_port(Key source, uint64_t site, Key port);
  void add(const Nomination& other);
};

// The fibres of each of some aims, in far less room than their fans take.
struct Widths {
  struct Width {
    uint32_t fibres = 0;
    std::array<uint8_t, 32> by_bin{};  // Bins that lie so many apart share a count.
  };

  std::vector<Width> all;

  void add(const Widths& other);

  // Leaves those of the aims that may still meet a rule, the widest first.
  void sift(Nomination& nomination) const;
};

Targets targets_of(const Nomination& nomination);

// Reads the parts of sources. Any thread may use it. It borrows its arguments.
class SourceCounter {
 public:
  // The labels that a count keeps.
  enum class Keep : uint8_t { kNone, kAll };

  // Whether a fibre of the targets counts for a held scan. It replaces the rule's limits on flows.
  using IsHeld = std::function<bool(Key host, Key port, std::span<const Beat>)>;

  SourceCounter(const FibreReader& reader, const BusyHosts& busy)
      : reader_(reader), labels_(reader.labels), busy_(busy), terms_(reader.terms) {}

  const FibreReader& reader() const { return reader_; }
  const BusyHosts& busy() const { return busy_; }

  // What has at least the part's share of the fibres that a scan needs. The shares of a source's
  // parts add up to 1 at most, so whatever it scanned is named by one of them.
  Nomination nominate(const Part& part) const;

  // Both give the same. The second goes by the files' indexes, for few aims of a large part.
  Widths measure(const Part& part, std::span<const Aim> aims) const;
  Widths measure_few(const Part& part, std::span<const Aim> aims) const;

  Tally count(const Part& part, const Targets& targets, Keep keep,
              const IsHeld& is_held = {}) const;

 private:
  Tally count(size_t tile, const Part& part, const Targets& targets, Keep keep,
              const IsHeld& is_held) const;

  const FibreReader& reader_;
  std::span<const tensor::Labels> labels_;
  const BusyHosts& busy_;
  const Terms& terms_;
};

}  // namespace tidecp::findings
