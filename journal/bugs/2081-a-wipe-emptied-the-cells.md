# A wipe emptied the cells

An independent fault test at 5ad347da wiped etcd under a fleet in cells. A frontend that was back before the servers forgot them all, since it threw its roster away at each change of cell.

It now keeps the roster. The last cell's members go once the new cell has over half as many servers for each frontend. Test: `a_cells_servers_stay_until_the_next_cell_has_enough`.

The same test found that cells freeze if the first frontend goes back to 0.3.0, which does not keep them. That is not mended: this release goes back only to 5ad347da, which does keep them.

**Cost.** A frontend keeps two cells' servers for a while. That was not measured.
