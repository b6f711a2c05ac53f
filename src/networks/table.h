#pragma once

// The operator's table of networks, which gives hosts a name, a site and tags. docs/networks.md has
// its rules.

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <span>

#include "flows/sites.h"

namespace tidecp::networks {

// What the table says of one host. It borrows from the table, and from the host.
struct Description {
  std::string_view name;  // These two are empty for none.
  std::string_view site;
  std::vector<std::string_view> tags;  // Ascending.
};

// An immutable value. Building one is the job of csv.h.
class Table {
 public:
  static constexpr size_t kMostRows = 2'000'000;

  using SiteTest = absl::FunctionRef<bool(std::string_view site)>;

  // It borrows from the table.
  struct Row {
    flows::KeyRange addresses;
    bool is_address = false;  // It was written with no length.
    bool has_at = false;      // It was written with @SITE, so it holds only such hosts.
    std::string_view name;
    std::string_view site;
    std::string_view tags;  // With semicolons between them.
  };

  class Builder;

  // Looks up hosts, and neighbours fastest. It borrows the table.
  class Finder {
   public:
    explicit Finder(const Table& table) : table_(table) {}

    std::string_view name_of(flows::Host host);
    std::string_view site_of(Key address);  // Of a host that has no @SITE.

    // Rows of a site that is not shown give it no tags.
    Description describe(flows::Host host, SiteTest is_shown);

   private:
    uint32_t longest_match(flows::Host host);

    const Table& table_;
    uint32_t after_ = 0;  // The first entry that starts after the last host.
    std::string_view site_;
    uint16_t scope_ = 0;  // The number of that site.
  };

  bool empty() const { return rows_ == 0; }
  size_t rows() const { return rows_; }
  size_t bytes() const;  // In memory.

  // Starts to load what a look-up of that host will read, for a caller that has other work first.
  void prefetch(Key host) const;

  // Calls `visit` for the rows from a place on, for as long as it returns true. Returns the place
  // at which to go on, if there is one. The first is 0.
  std::optional<size_t> visit_rows(size_t place, absl::FunctionRef<bool(const Row&)> visit) const;

  // The addresses that belong to some sites although they have no @SITE.
  std::vector<flows::KeyRange> addresses_of(SiteTest is_wanted) const;

  // The keys of the hosts that get any of these tags, which ascend, from a row of no site or of one
  // that is shown. They may overlap.
  std::vector<flows::KeyRange> keys_tagged(std::span<const std::string> tags, SiteTest is_shown,
                                           const flows::Sites& sites) const;

 private:
  static constexpr uint32_t kNone = UINT32_MAX;

  // A row, in the scope of the hosts with its @SITE or of those with none. A row of private
  // addresses that has a site and no @ has an entry in both.
  struct Entry {
    Key first;
    uint32_t parent = kNone;  // The narrowest other entry that holds it.
    uint32_t name = 0;        // These two are places in `texts_`.
    uint32_t tags = 0;
    uint16_t site = 0;
    uint8_t host_bits = 0;
    bool has_at : 1 = false;
    bool is_address : 1 = false;
    bool is_copy : 1 = false;  // The row is listed for its other entry.

    uint16_t scope() const { return has_at ? site : 0; }
    flows::KeyRange addresses() const;
  };

  std::string_view text_at(uint32_t place) const { return texts_.c_str() + place; }
  std::span<const Entry> entries_near(uint16_t scope, Key address) const;
  uint32_t first_after(uint16_t scope, Key address) const;

  std::vector<Entry> entries_;   // By scope and first address, and each before those that it holds.
  std::vector<uint32_t> index_;  // The first entry of scope 0 from each /16 of IPv4 on.
  std::string texts_ = std::string(1, '\0');  // Each ends with a zero.
  std::vector<std::string> sites_ = {""};
  absl::flat_hash_map<std::string, uint16_t> site_numbers_;
  size_t rows_ = 0;
};

// Its errors are kInvalid or kTooLarge, and name a line.
class Table::Builder {
 public:
  explicit Builder(size_t most_bytes) : most_bytes_(most_bytes) {}

  void add(const Row& row, size_t line);
  Table finish() &&;

 private:
  uint32_t add_text(std::string_view text);
  uint16_t number_site(std::string_view site, size_t line);
  void sort();
  void settle_repeats();
  void link();

  Table table_;
  size_t most_bytes_;
  uint32_t last_name_ = 0;
  absl::flat_hash_map<std::string, uint32_t> tag_places_;
  size_t tag_bytes_ = 0;
};

// The tags in a field, in which spaces, commas, semicolons and bars separate them.
std::vector<std::string_view> tags_in(std::string_view field);

}  // namespace tidecp::networks
