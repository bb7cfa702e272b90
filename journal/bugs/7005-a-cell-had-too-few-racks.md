# 7005. A cell had too few racks

**Found by** an independent test of large fleets at db498c4a.

**How it showed.** A model was placed on five racks, and some frontends had its servers on fewer. So two members of a group shared a rack, and `status` was content.

**Cause.** Servers were dealt to cells by their number alone.

**Fix.** Each cell gets each sort of server on eight racks, or on as many as there are, and shares servers with other cells for that. It keeps its only server on such a rack.

**Test.** `each_cell_has_every_rack_that_a_group_needs_and_then_nothing_moves`, over 600 fleets that grow and shrink. A first form of it allowed four rounds to settle, and one fleet needed more.

**Cost.** A cell may follow up to seven more servers of each sort.

**Left.** A group of eight or more may still lack a rack in a cell. With fewer racks than a group has jobs no layout helps, and `status` warns of that.
